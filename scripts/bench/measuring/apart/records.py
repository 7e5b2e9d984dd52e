"""The records of all machines, merged."""

import lzma
import pickle
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from ..machine import ensure
from ..night import marks
from ..night.marks import Night, Status
from ..night.watch import Sample
from .gauges import Reading, read_back
from .part import Log


@dataclass
class Machine:
    log: Log
    readings: list[Reading]

    def at(self, moment: float) -> Reading:
        return min(self.readings, key=lambda it: abs(it.time - moment))

    def between(self, start: float, end: float) -> list[Reading]:
        return [it for it in self.readings if start <= it.time <= end]

    def used(self, start: float, end: float) -> Counter[str]:
        """How much each counter rose. The rivals of starved nodes are taken out, with the time that they had."""
        first, last = self.at(start), self.at(end)
        used = Counter[str]()
        used.update({name: it - first.counters[name] for name, it in last.counters.items()})
        used.subtract({"user": used["rivals user"], "kernel": used["rivals kernel"]})
        used.update({"seconds": last.time - first.time, "busy": used["user"] + used["kernel"] + used["stolen"]})
        used.update({"all": used["busy"] + used["idle"]})
        return used

    def busy(self, start: float, end: float) -> float:
        used = self.used(start, end)
        return used["busy"] / (used["all"] or 1)


class Run:
    def __init__(self, folder: Path) -> None:
        paths = sorted(folder.rglob("log.xz"))
        ensure(paths, f"there are no records in {folder}")
        logs: list[Log] = [pickle.loads(lzma.decompress(it.read_bytes())) for it in paths]
        self.layout, self.seed = logs[0].layout, logs[0].seed
        missing = set(self.layout.machines()) - {it.me for it in logs if it.night}
        ensure(not missing, f"these machines have recorded no night: {' '.join(sorted(missing))}")
        runs = {(it.layout, it.seed, it.night and it.night.start, str(it.offer)) for it in logs}
        ensure(len(runs) == 1 and len(logs) == len(self.layout.machines()), "these are not the records of one run")
        self.machines = {
            log.me: Machine(log, list(read_back(path.with_name("readings.gz"))))
            for log, path in zip(logs, paths, strict=True)
        }
        nights = [it.night for it in logs if it.night]
        counts, records = [n for it in nights for n in it.counts], [record for it in nights for record in it.records]
        self.night = Night(nights[0].start, nights[0].seconds, counts, records)
        self.head = self.machines[self.layout.coordinator].log
        assert self.head.offer
        self.offer, self.start = self.head.offer, self.night.start
        self.dawn = self.start + self.night.seconds
        self.last_backup = max((it.ended for record in records for it in record.backups), default=self.dawn)
        # The next step frees the disks and the starved nodes.
        self.end = min(it.checked_at for it in logs)
        every: list[Status] = list(read_back(paths[logs.index(self.head)].with_name("statuses.gz")))
        self.statuses = [it for it in every if it["time"] <= self.start][-1:]
        self.statuses += [it for it in every if self.start < it["time"] <= self.end]
        self.failures = [failure for it in logs for failure in it.failures]
        self.bad = {it.name for it in self.layout.bad_nodes() if self.offer.has_faults}

    def roles(self) -> dict[str, list[Machine]]:
        names = {"stores": self.layout.stores, "clients": self.layout.sources, "coordinator": [self.layout.coordinator]}
        return {role: [self.machines[it] for it in dict.fromkeys(members)] for role, members in names.items()}

    def samples(self, start: float, end: float) -> list[Sample]:
        """Of all disks, each second. A machine that has missed a second counts with its last reading."""
        by_time = [{it.time: it for it in machine.readings} for machine in self.machines.values()]
        latest, samples = [it.at(start) for it in self.machines.values()], []
        for second in range(round(start), round(min(end, max(max(it) for it in by_time))) + 1):
            latest = [readings.get(second, last) for readings, last in zip(by_time, latest, strict=True)]
            sample = Sample(second, Counter(), {}, 0, min(it.free_memory for it in latest))
            for reading in latest:
                sample.costs.update(reading.costs)
                sample.loads |= reading.loads
            samples.append(sample)
        return samples

    def settled_after(self) -> float | None:
        """As `night` counts it: the grid must be seen settled after the last backup, and after the collection."""
        collected = self.head.phases.get("collection", (0, float("inf") if self.offer.has_faults else 0))[1]
        began = min(self.last_backup, self.dawn + marks.GRACE_SECONDS)
        seen = (it["time"] for it in self.statuses if it["settled"] and it["time"] > max(self.last_backup, collected))
        return next((it - began for it in seen), None)
