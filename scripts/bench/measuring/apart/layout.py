"""Which machine runs which nodes and clients. Every machine computes the same from the same arguments."""

import heapq
from dataclasses import dataclass

from ..night.marks import backup_counts, uneven_sizes

# On one machine, `night` has two clients for each of its 48 disks.
DISKS_OF_A_CROWD = 48
BUSY_CLIENTS_A_DISK = 2


@dataclass(frozen=True)
class Node:
    name: str
    machine: str
    # For peers. The next two are the gateway's, and the one for metrics.
    port: int
    joins_later: bool


@dataclass(frozen=True)
class Source:
    number: int
    # In its crowd, by size.
    rank: int
    size: int
    # A busy client backs up again and again, and any other once.
    is_busy: bool


@dataclass(frozen=True)
class Layout:
    coordinator: str
    stores: tuple[str, ...]
    spares: tuple[str, ...]
    sources: tuple[str, ...]
    nodes: int
    disks_a_node: int
    disk_bytes: int
    clients: int
    largest_client: int
    # The coordinator's. Nothing listens on the one after it.
    port: int

    @property
    def disks(self) -> int:
        return self.nodes * self.disks_a_node

    def machines(self) -> list[str]:
        return list(dict.fromkeys([self.coordinator, *self.stores, *self.spares, *self.sources]))

    def all_nodes(self) -> list[Node]:
        """Neighbours share a machine, so that the bad nodes, which are the last of the first, spoil few machines."""
        homes = [self.stores[at * len(self.stores) // self.nodes] for at in range(self.nodes)]
        homes += [self.spares[at * len(self.spares) // (self.nodes // 6)] for at in range(self.nodes // 6)]
        return [
            Node(f"node-{at + 1:04}", home, self.port + 2 + 3 * at, at >= self.nodes) for at, home in enumerate(homes)
        ]

    def bad_nodes(self) -> list[Node]:
        """Two that starve, one that is killed, and one that freezes."""
        return self.all_nodes()[: self.nodes][-4:]

    def all_sources(self) -> list[Source]:
        """Each 48 disks have the crowd of `night`. Its sizes go on falling by the same law, until all clients have one.

        One law for all would give the largest client more than a process can read. And if the small ones backed up as
        often as the others, a disk would see 25 times the commits of `night`, which has thousands of times too many.
        """
        crowds = max(1, round(self.disks / DISKS_OF_A_CROWD))
        sizes = uneven_sizes(-(-self.clients // crowds), self.largest_client)
        busy = BUSY_CLIENTS_A_DISK * self.disks
        return [Source(at, at // crowds, sizes[at // crowds], at < busy) for at in range(self.clients)]

    def counts(self, offered_bytes: float) -> list[int]:
        """How often each client backs up in a night, by its number."""
        sources = self.all_sources()
        once = [it.size for it in sources if not it.is_busy]
        return backup_counts([it.size for it in sources if it.is_busy], offered_bytes - sum(once)) + [1] * len(once)

    def sources_on(self, machine: str) -> list[Source]:
        """The busy ones come first. The largest first, each goes to the machine that has the least bytes of its kind so far."""
        mine = []
        for is_busy in (True, False):
            loads = [(0, name) for name in sorted(self.sources)]
            for source in (it for it in self.all_sources() if it.is_busy == is_busy):
                load, name = loads[0]
                heapq.heapreplace(loads, (load + source.size, name))
                mine += [source] * (name == machine)
        return mine
