"""Watches a grid and its machine while a night lasts, and says what explains a miss."""

import os
import statistics
import threading
import time
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from ..grid import LocalGrid
from ..machine import GB, MB, Broken, peak_memory_bytes
from .clients import TICKS_A_SECOND
from .disks import KINDS, WAYS, Costs, HardDisks, total
from .marks import WINDOW_SECONDS, Night, Status


@dataclass
class Sample:
    time: float
    costs: Costs
    loads: dict[str, tuple[float, float]]
    busy_cpu_seconds: float
    free_memory: int


def fullness(status: Status) -> float:
    """In percent, of the nodes that are up."""
    nodes = [node for node in status["nodes"] if node["up"]]
    return 100 * sum(node["used_bytes"] for node in nodes) / sum(node["capacity_bytes"] for node in nodes)


def free_memory() -> int:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) << 10


class Watch:
    """It samples each second inside a `with`. A status may be slow to come, so those have a thread of their own."""

    def __init__(self, grid: LocalGrid, disks: HardDisks) -> None:
        self.grid, self.disks, self.cores = grid, disks, {f"cpu{core}" for core in os.sched_getaffinity(0)}
        self.samples, self.statuses = [self.sample()], [grid.status()]
        self.is_over = threading.Event()
        self.threads = [threading.Thread(target=it, daemon=True) for it in (self.keep_sampling, self.keep_asking)]

    def __enter__(self) -> "Watch":
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_over.set()
        for thread in self.threads:
            thread.join()
        self.ask()

    def sample(self) -> Sample:
        lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
        # All but idle and waiting for I/O.
        ticks = sum(int(line[at]) for line in lines if line[0] in self.cores for at in (1, 2, 3, 6, 7, 8))
        busy = ticks / os.sysconf("SC_CLK_TCK")
        return Sample(time.time(), self.disks.costs(), self.disks.loads(), busy, free_memory())

    def keep_sampling(self) -> None:
        while not self.is_over.wait(1):
            self.samples.append(self.sample())

    def ask(self) -> None:
        try:
            self.statuses.append(self.grid.status() | {"seen_at": time.time()})
        except Broken:
            # Terms are counted from any status to the next, and a grid that gives none is not seen to settle.
            pass

    def keep_asking(self) -> None:
        while not self.is_over.wait(1):
            self.ask()

    def between(self, start: float, end: float) -> list[Sample]:
        first, last = (min(self.samples, key=lambda it: abs(it.time - moment)) for moment in (start, end))
        return [it for it in self.samples if first.time <= it.time <= last.time]

    def cpu_share(self, first: Sample, last: Sample) -> float:
        return (last.busy_cpu_seconds - first.busy_cpu_seconds) / (last.time - first.time) / len(self.cores)

    def explain(self, night: Night, disks: int, day: float = 3600) -> list[str]:
        """Small disks invite gains that large ones would not give: a cache in the nodes' memory, and work that is put off
        until the `day`. So it shows both."""
        dawn = night.start + night.seconds
        samples, later = self.between(night.start, dawn), self.between(dawn, dawn + day)
        if not night.acknowledged_bytes():
            return ["no backup was acknowledged"]
        read, gigabytes = night.acknowledged_bytes(), max(1, night.mean_rate() * night.seconds) / GB
        cpu = (samples[-1].busy_cpu_seconds - samples[0].busy_cpu_seconds) / gigabytes
        of_clients = sum(it.program_cpu for it in night.records) * GB / read
        of_generator = sum(it.generator_cpu for it in night.records) * GB / read
        return [
            *explain_disks(night, disks, samples, later),
            f"CPU: {self.cpu_share(samples[0], samples[-1]):.0%} of {len(self.cores)} cores, "
            f"{max(self.cpu_share(*pair) for pair in windows(samples)):.0%} at most; "
            f"s a GB: clients {of_clients:.1f}, generator {of_generator:.1f}, grid {cpu - of_clients - of_generator:.1f}; "
            f"{min(it.free_memory for it in samples) / GB:.0f} GB free; "
            f"largest node {max(map(peak_memory_bytes, self.grid.pids('node').values())) / MB:.0f} MB",
            explain_generator(night),
            explain_fullest(night, self.statuses),
        ]


def windows(samples: list[Sample]) -> list[tuple[Sample, Sample]]:
    return list(pairwise(samples[::WINDOW_SECONDS] if len(samples) > WINDOW_SECONDS else [samples[0], samples[-1]]))


def explain_disks(night: Night, disks: int, samples: list[Sample], later: list[Sample]) -> list[str]:
    """The samples are those of the night, and of the time after it."""
    afterwards = total(later[-1].costs - later[0].costs, "ns") / 1e9
    backups = [it for record in night.records for it in record.backups]
    read, gigabytes = night.acknowledged_bytes(), max(1, night.mean_rate() * night.seconds) / GB
    costs, shares = samples[-1].costs - samples[0].costs, arm_shares(samples[0], samples[-1])
    stalls = sorted(it.stall for it in backups)
    rates = night.rates(WINDOW_SECONDS)[:: WINDOW_SECONDS * TICKS_A_SECOND]
    return [
        f"MB/s a disk: mean {night.mean_rate() / disks / MB:.1f}; each {WINDOW_SECONDS} s "
        + " ".join(f"{rate / disks / MB:.0f}" for rate in rates),
        f"stalls: median {statistics.median(stalls):.1f} s, 99% {stalls[len(stalls) * 99 // 100]:.1f}; longest "
        + " ".join(f"{it:.1f}" for it in greatest_by_window(night, [(it.ended, it.stall) for it in backups])),
        f"arms busy: mean {statistics.fmean(shares):.0%}, busiest {max(shares):.0%}, longest queue "
        f"{max(queued for it in samples for _, queued in it.loads.values()):.1f} s; busiest % each {WINDOW_SECONDS} s "
        + " ".join(f"{100 * max(arm_shares(*pair)):.0f}" for pair in windows(samples)),
        f"a GB: {total(costs, 'ns') / 1e9 / gigabytes:.1f} arm s, {total(costs, 'seeks') / gigabytes:.0f} seeks; "
        f"{afterwards / gigabytes:.1f} arm s more in the {later[-1].time - later[0].time:.0f} s after. Arm s/seeks/MB:",
        *(f"  {way} {by_kind(costs, way, gigabytes)}" for way in WAYS),
        f"{len(backups)} backups read {read / GB:.1f} GB: {sum(it.new_bytes for it in backups) / read:.1%} new, "
        f"{sum(it.sent_bytes for it in backups) / read:.1%} sent",
    ]


def greatest_by_window(night: Night, figures: list[tuple[float, float]]) -> list[float]:
    """For each window of the night, and for the one after it. Each figure comes with its time."""
    greatest = [0.0] * (int(night.seconds) // WINDOW_SECONDS + 1)
    for moment, figure in figures:
        if 0 <= (window := int((moment - night.start) // WINDOW_SECONDS)) < len(greatest):
            greatest[window] = max(greatest[window], figure)
    return greatest


def explain_fullest(night: Night, statuses: list[Status]) -> str:
    nodes = [(it["seen_at"], node) for it in statuses if "seen_at" in it for node in it["nodes"]]
    percents = [(moment, 100 * node["used_bytes"] / max(1, node["capacity_bytes"])) for moment, node in nodes]
    refusing = max(sum(node["full_disks"] for node in it["nodes"]) for it in statuses)
    return f"{refusing} disks full; fullest % " + " ".join(f"{it:.0f}" for it in greatest_by_window(night, percents))


def explain_generator(night: Night) -> str:
    waited, overslept = night.generator_lag()
    return f"generator: the worst client waited {waited:.0%} for its data, and woke {overslept:.2f} s late"


def explain_fullness(statuses: list[Status]) -> str:
    percents, last = [fullness(status) for status in statuses], statuses[-1]
    return (
        f"full: {percents[0]:.0f}% to {percents[-1]:.0f}%, {max(percents):.0f}% at most; at the end {last['health']}, "
        f"{sum(it['moving_slots'] for it in last['supernodes'])} slots moving, {last['planned']['moves']} planned"
    )


def arm_shares(first: Sample, last: Sample) -> list[float]:
    seconds = last.time - first.time
    return [(done - first.loads.get(name, (0, 0))[0]) / seconds for name, (done, _) in last.loads.items()]


def by_kind(costs: Costs, way: str, gigabytes: float) -> str:
    """Leaves out what rounds to nothing."""
    parts = []
    for kind in KINDS:
        ns, seeks, size = (costs[way, kind, unit] / gigabytes for unit in ("ns", "seeks", "bytes"))
        parts += [f"{kind} {ns / 1e9:.1f}/{seeks:.0f}/{size / MB:.0f}"] * (ns >= 5e7)
    return ", ".join(parts)
