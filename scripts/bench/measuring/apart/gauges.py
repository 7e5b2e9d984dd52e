"""Samples one machine each second, through all steps. On the coordinator's, it also keeps the grid's status."""

import contextlib
import gzip
import os
import pickle
import random
import socket
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ..machine import Broken
from ..night.clients import sleep_until
from ..night.disks import Costs, HardDisks
from ..night.marks import Status
from ..night.watch import free_memory
from .daemons import Daemons, process_stat

TICKS = os.sysconf("SC_CLK_TCK")
LONGEST_ROUND_TRIP = 0.8


@dataclass
class Reading:
    time: int
    costs: Costs
    loads: dict[str, tuple[float, float]]
    # Counters, which only rise. Those of CPU are in seconds.
    counters: dict[str, float]
    free_memory: int
    sockets: int
    # Of the largest daemon.
    memory: int
    # To another machine, at random.
    round_trip: float


def cpu_of(pids: Iterable[int], last_seen: dict[int, tuple[float, float]]) -> tuple[float, float]:
    """In programs and in the kernel. A process that has ended keeps its last figures."""
    for pid in pids:
        if fields := process_stat(pid):
            last_seen[pid] = int(fields[11]) / TICKS, int(fields[12]) / TICKS
    return sum(it[0] for it in last_seen.values()), sum(it[1] for it in last_seen.values())


class Gauges:
    def __init__(self, grid: Daemons, disks: HardDisks) -> None:
        self.grid, self.disks = grid, disks
        # What ran before the benchmark did: the kernel's threads, and whatever carries the machine's traffic.
        ours = {os.getppid(), os.getpid(), *grid.pids().values()}
        self.strangers = {int(it) for it in os.listdir("/proc") if it.isdigit()} - ours
        self.seen: dict[str, dict[int, tuple[float, float]]] = {"daemons": {}, "rivals": {}, "strangers": {}}

    def round_trip(self) -> float:
        """The time that the other machine's kernel takes to refuse a connection."""
        address = socket.gethostbyname(random.choice(self.grid.layout.machines())), self.grid.layout.port + 1
        began = time.monotonic()
        with contextlib.suppress(OSError):
            socket.create_connection(address, LONGEST_ROUND_TRIP).close()
        return time.monotonic() - began

    def read(self) -> Reading:
        now, costs, loads = round(time.time()), self.disks.costs(), self.disks.loads()
        user, nice, system, idle, io, irq, soft, stolen = (int(it) / TICKS for it in read("stat").split()[1:9])
        counters = {"user": user + nice, "kernel": system + irq + soft, "idle": idle + io, "stolen": stolen}
        daemons = self.grid.pids("node", "coordinator").values()
        groups = {"daemons": daemons, "rivals": self.grid.pids("rival").values(), "strangers": self.strangers}
        for name, pids in groups.items():
            counters[f"{name} user"], counters[f"{name} kernel"] = cpu_of(pids, self.seen[name])
        counters["short of cores"] = int(read("pressure/cpu").split("total=")[1].split()[0]) / 1e6
        names, values = (line.split()[1:] for line in read("net/snmp").splitlines() if line.startswith("Tcp:"))
        tcp = dict(zip(names, map(int, values), strict=True))
        counters |= {"segments": tcp["OutSegs"], "resent": tcp["RetransSegs"], "opened": tcp["ActiveOpens"]}
        pages = max((int(fields[21]) for fields in map(process_stat, daemons) if fields), default=0)
        memory = pages * os.sysconf("SC_PAGE_SIZE")
        return Reading(now, costs, loads, counters, free_memory(), tcp["CurrEstab"], memory, self.round_trip())

    def status(self) -> Status | None:
        """With the time at which it came, and how long it took. What no report needs is left out."""
        began = time.time()
        try:
            status: Status = self.grid.status()
        except Broken:
            return None
        for list_name, kept in (("nodes", NODE_FIELDS), ("supernodes", SUPERNODE_FIELDS)):
            status[list_name] = [{name: it[name] for name in kept} for it in status[list_name]]
        for supernode in status["supernodes"]:
            supernode["peers"] = [it and sys.intern(it) for it in supernode["peers"]]
        return status | {"time": time.time(), "took": time.time() - began}


NODE_FIELDS = ("name", "up", "used_bytes", "capacity_bytes", "slots", "full_disks")
SUPERNODE_FIELDS = ("prefix", "term", "leader", "peers", "health", "writable", "moving_slots")


def read(name: str) -> str:
    return Path("/proc", name).read_text()


def keep_writing(path: Path, take: Callable[[], object]) -> None:
    """The file can be read at any time, and after the process was killed."""
    with gzip.open(path, "wb") as file:
        while True:
            sleep_until(int(time.time()) + 1)
            if it := take():
                pickle.dump(it, file)
                file.flush()


def read_back(path: Path) -> Iterator[Any]:
    with gzip.open(path) as file, contextlib.suppress(EOFError, pickle.UnpicklingError):
        while True:
            yield pickle.load(file)


def main(state: str) -> None:
    part = pickle.loads(Path(state).read_bytes())
    gauges, out = Gauges(part.grid, part.stage.disks), part.grid.logs
    if part.grid.me == part.grid.layout.coordinator:
        threading.Thread(target=keep_writing, args=(out / "statuses.gz", gauges.status), daemon=True).start()
    keep_writing(out / "readings.gz", gauges.read)
