"""What is offered, and the pass marks. These are pure functions of what was recorded."""

import itertools
from collections import Counter
from dataclasses import dataclass
from typing import Any

from ..machine import MB
from .clients import TICKS_A_SECOND, Record

Status = dict[str, Any]

GRACE_SECONDS = 10
LEAST_DONE = 0.98
WINDOW_SECONDS = 10
LEAST_IN_A_WINDOW = 0.70
LONGEST_STALL_SECONDS = 5
TERMS_A_BAD_SLOT = 1.1
SETTLING_SECONDS = 180
# In points of a percent. The live data itself varies by about as much from night to night.
FULLNESS_NOISE = 0.1
# A miss may be the load generator's fault if a client waited for its data for this share of a night, or woke this late.
MOST_WAITING_FOR_DATA = 0.5
MOST_OVERSLEPT_SECONDS = 1


@dataclass
class Mark:
    name: str
    figure: str
    limit: str
    passes: bool

    def __str__(self) -> str:
        return f"{'pass' if self.passes else 'MISS'}  {self.name}: {self.figure} ({self.limit})"


@dataclass
class Night:
    start: float
    seconds: float
    # The number of backups that each client was to make.
    counts: list[int]
    records: list[Record]

    def offered_bytes(self) -> int:
        """A stream's length varies a little by night. A backup that was not made counts with its first length."""
        return sum(
            sum(it.bytes for it in record.backups) + (count - len(record.backups)) * record.client.size
            for count, record in zip(self.counts, self.records, strict=True)
        )

    def acknowledged_bytes(self, within: float = float("inf")) -> int:
        return sum(it.bytes for record in self.records for it in record.backups if it.ended <= self.start + within)

    def rates(self, window: float) -> list[float]:
        """Bytes a second in each window of the night. One begins at every tick."""
        progress = Counter[int]()
        for record in self.records:
            progress.update(record.progress)
        first, ticks = round(self.start * TICKS_A_SECOND), round(self.seconds * TICKS_A_SECOND)
        width = min(ticks, round(window * TICKS_A_SECOND))
        sums = [0, *itertools.accumulate(progress[first + at] for at in range(ticks))]
        return [(sums[at + width] - sums[at]) * TICKS_A_SECOND / width for at in range(ticks - width + 1)]

    def mean_rate(self) -> float:
        return self.rates(self.seconds)[0]

    def longest_stall(self) -> float:
        return max(max([record.stall, *(it.stall for it in record.backups)]) for record in self.records)

    def generator_lag(self) -> tuple[float, float]:
        """The worst client's share of the night spent waiting for its data, and the latest that any woke."""
        waited = max(record.waited_for_data for record in self.records)
        return waited / self.seconds, max(record.overslept for record in self.records)

    def generator_kept_up(self) -> bool:
        """A slow generator can only lower the figures. So it has kept up if the offer was taken, however narrowly."""
        waited, overslept = self.generator_lag()
        had_slack = waited <= MOST_WAITING_FOR_DATA and overslept <= MOST_OVERSLEPT_SECONDS
        return had_slack or (bytes_done(self).passes and worst_window(self).passes)


def uneven_sizes(count: int, largest: int) -> list[int]:
    """They fall with rank to the power of 3/4, as in `gridvault bench`."""
    return [int(largest / rank**0.75) for rank in range(1, count + 1)]


def backup_counts(sizes: list[int], offered_bytes: float) -> list[int]:
    """How often each client backs up. Counts differ by up to a quarter from the mean, so that clients fall out of step."""
    weights = [0.75 + 0.5 * (rank * 0.618034 % 1) for rank in range(len(sizes))]
    scale = offered_bytes / sum(size * weight for size, weight in zip(sizes, weights, strict=True))
    counts, owed = [], 0.0
    for size, weight in zip(sizes, weights, strict=True):
        owed += size * weight * scale
        counts.append(max(1, round(owed / size)))
        owed -= counts[-1] * size
    return counts


def beginnings(prefix: str) -> list[str]:
    """The longest first."""
    return [prefix[:length] for length in range(len(prefix), -1, -1)]


def terms_ended(statuses: list[Status], bad: set[str]) -> tuple[int, int]:
    """All that ended, and those of them that were for growth: a slot went from a good node to a new one."""
    old_nodes, ended, for_growth = {node["name"] for node in statuses[0]["nodes"]}, 0, 0
    for before, after in itertools.pairwise(statuses):
        has_grown = len(after["nodes"]) > len(old_nodes)
        earlier = {it["prefix"]: it for it in before["supernodes"]}
        for now in after["supernodes"]:
            was = next(earlier[it] for it in beginnings(now["prefix"]) if it in earlier)
            left, came = set(was["peers"]) - set(now["peers"]), set(now["peers"]) - set(was["peers"])
            moves = min(len(left - bad), len(came - old_nodes)) + (has_grown and now["prefix"] != was["prefix"])
            terms = max(0, now["term"] - was["term"])
            ended, for_growth = ended + terms, for_growth + min(terms, moves)
    return ended, for_growth


def bytes_done(night: Night) -> Mark:
    share = night.acknowledged_bytes(night.seconds + GRACE_SECONDS) / night.offered_bytes()
    name = f"bytes done by {night.seconds + GRACE_SECONDS:g} s"
    return Mark(name, f"{share:.1%} of the offer", f"at least {LEAST_DONE:.0%}", share >= LEAST_DONE)


def worst_window(night: Night) -> Mark:
    rates = night.rates(WINDOW_SECONDS)
    share = min(rates) * night.seconds / night.offered_bytes()
    figure = f"{share:.1%} of the offer, from {rates.index(min(rates)) / TICKS_A_SECOND:.0f} s"
    return Mark(f"worst {WINDOW_SECONDS} s", figure, f"at least {LEAST_IN_A_WINDOW:.0%}", share >= LEAST_IN_A_WINDOW)


def longest_stall(*nights: Night) -> Mark:
    stall = max(night.longest_stall() for night in nights)
    return Mark("longest stall", f"{stall:.1f} s", f"at most {LONGEST_STALL_SECONDS}", stall <= LONGEST_STALL_SECONDS)


def terms(statuses: list[Status], bad: set[str]) -> Mark:
    ended, for_growth = terms_ended(statuses, bad)
    slots = sum(len(bad & set(supernode["peers"])) for supernode in statuses[0]["supernodes"])
    most = int(TERMS_A_BAD_SLOT * slots)
    figure = f"{ended - for_growth}, and {for_growth} for growth"
    return Mark("terms ended", figure, f"at most {most}, for {slots} bad slots", ended - for_growth <= most)


def nothing_failed(failures: list[str]) -> Mark:
    return Mark("failed or wrong", str(len(failures)), "none", not failures)


def afterwards(failures: list[str], settled_after: float | None) -> Mark:
    settling = "not settled" if settled_after is None else f"settled after {settled_after:.0f} s"
    passes = not failures and settled_after is not None and settled_after <= SETTLING_SECONDS
    return Mark("afterwards", f"{len(failures)} failed or wrong, {settling}", f"none, {SETTLING_SECONDS} s", passes)


def of_a_night(
    night: Night, statuses: list[Status], bad: set[str], failures: list[str], settled_after: float | None
) -> list[Mark]:
    of_clients = [bytes_done(night), worst_window(night), longest_stall(night)]
    return [*of_clients, terms(statuses, bad), afterwards(failures, settled_after)]


def no_fuller(percents: list[float]) -> Mark:
    figure = ", ".join(f"{percent:.2f}%" for percent in percents)
    limit = f"the last at most {FULLNESS_NOISE} above the first"
    return Mark("full after each day", figure, limit, percents[-1] <= percents[0] + FULLNESS_NOISE)


def twice_the_baseline(night: Night, disks: int, baseline: float) -> list[Mark]:
    mean, worst = night.mean_rate() / disks / MB, min(night.rates(5)) / disks / MB
    return [
        Mark("mean", f"{mean:.1f} MB/s a disk", f"at least {2 * baseline:g}", mean >= 2 * baseline),
        Mark("worst 5 s", f"{worst:.1f} MB/s a disk", f"at least {baseline:g}", worst >= baseline),
    ]


def restore_keeps_half(idle: Night, busy: Night) -> Mark:
    figure = f"{busy.mean_rate() / MB:.1f} MB/s, and {idle.mean_rate() / MB:.1f} when idle"
    return Mark("restore", figure, "at least half", 2 * busy.mean_rate() >= idle.mean_rate() > 0)
