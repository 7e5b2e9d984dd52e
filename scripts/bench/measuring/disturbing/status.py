"""What follows from a grid's status, as `gridvault status --json` prints it."""

import statistics
from collections import Counter

SLOTS = 12


def is_healthy(status):
    return status["health"] == "healthy"


def is_settled(status):
    return is_healthy(status) and status["settled"]


def splitting(status):
    return [supernode for supernode in status["supernodes"] if supernode["splitting"]]


def summary(status):
    supernodes = status["supernodes"]
    return (
        f"{status['health']}, {sum(node['up'] for node in status['nodes'])} up, epoch {status['epoch']}, "
        f"{len(supernodes)} supernodes, {len(splitting(status))} splitting, "
        f"{sum(not one['writable'] for one in supernodes)} not writable, "
        f"{sum(one['moving_slots'] for one in supernodes)} slots moving, planned {status['planned']}"
    )


def busiest_leader(status):
    return Counter(supernode["leader"] for supernode in status["supernodes"]).most_common(1)[0][0]


def fragment_bytes(status, name=None):
    """On one node, or on all. Unlike the bytes on the disks, this leaves out the copies in their journals."""
    return sum(one["compressed_bytes"] / 9 * (one["peers"].count(name) if name else SLOTS) for one in status["supernodes"])


def fullest(status):
    used = [node["used_bytes"] for node in status["nodes"] if node["up"]]
    return max(used) / statistics.fmean(used)


def changes(before, after):
    """Yields each supernode of `after`, with the old and the new owner of each slot that has changed hands."""
    peers = {supernode["prefix"]: supernode["peers"] for supernode in before["supernodes"]}
    for supernode in after["supernodes"]:
        lineage = (supernode["prefix"][:length] for length in range(len(supernode["prefix"]) + 1))
        earlier = next((peers[prefix] for prefix in lineage if prefix in peers), supernode["peers"])
        yield supernode, [(old, new) for old, new in zip(earlier, supernode["peers"]) if old != new]


def moved_share(statuses):
    """How much of all data has changed hands."""
    steps = (change for pair in zip(statuses, statuses[1:]) for change in changes(*pair))
    return sum(len(moves) / SLOTS / 2 ** len(supernode["prefix"]) for supernode, moves in steps)
