"""One machine's part of the benchmark, step by step. Between steps, its state is in a file."""

import contextlib
import lzma
import os
import pickle
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

from ..machine import MB, ensure, reap, run
from ..night import marks
from ..night.clients import Client, Job, Plan, Record, back_up, sleep_until
from ..night.marks import Night
from ..night.stage import Stage
from ..night.timetable import (
    EARLIER_VERSIONS,
    happening,
    paced_plan,
    rebuild_after,
    second_of,
)
from .daemons import Daemons
from .layout import Layout

# With two, the night's backup expires one.
VERSIONS_OF_A_SMALL_CLIENT = 2
# After the coordinator, which would otherwise end every term.
NODES_STOP_SECONDS = 2
RESTART_SECONDS = 6
# The least notice of a night, for its clients to start.
NOTICE_SECONDS = 3
FIXED_WORK = "bench stream --seed 1 --size 512MiB"


@dataclass
class Offer:
    rate: int
    seconds: int
    has_faults: bool
    # The share of the night that a small client's backup lasts.
    open_share: float


@dataclass
class Log:
    """What a machine hands to the report."""

    layout: Layout
    me: str
    seed: int
    cores: int
    # The CPU seconds of a fixed piece of work, since processors differ.
    slowness: float
    # When each phase was due, and when this machine had done its share. It has no entry where it had none.
    phases: dict[str, tuple[float, float]] = field(default_factory=dict)
    offer: Offer | None = None
    night: Night | None = None
    call_times: dict[str, float] = field(default_factory=dict)
    checker_says: str = ""
    restored_bytes: int | None = None
    checked_at: float = float("inf")
    failures: list[str] = field(default_factory=list)
    uncharged: list[str] = field(default_factory=list)


class Part:
    def __init__(self, folder: Path, layout: Layout, me: str, seed: int, credentials: Path, out: Path) -> None:
        out.mkdir(parents=True, exist_ok=True)
        self.grid = Daemons(folder / "grid", layout, me, credentials, out)
        self.stage, self.sources = Stage(folder, self.grid, seed), layout.sources_on(me)
        self.is_head, self.spare_core = me == layout.coordinator, min(os.sched_getaffinity(0))
        work = subprocess.Popen(self.grid.command(*FIXED_WORK.split()), stdout=subprocess.DEVNULL)
        self.log = Log(layout, me, seed, len(os.sched_getaffinity(0)), reap(work)[0])

    @staticmethod
    def load(folder: Path) -> "Part":
        ensure((folder / "state").exists(), f"{folder} has not been prepared")
        part: Part = pickle.loads((folder / "state").read_bytes())
        return part

    def save(self) -> None:
        self.log.failures, self.log.uncharged = self.stage.failures, self.stage.disks.uncharged()
        (self.stage.folder / "state").write_bytes(pickle.dumps(self))
        (self.grid.logs / "log.xz").write_bytes(lzma.compress(pickle.dumps(self.log)))

    @contextlib.contextmanager
    def phase(self, name: str, due: float, has_a_share: object = True) -> Iterator[None]:
        yield
        if has_a_share:
            self.log.phases[name] = due, time.time()

    def mine(self, nodes: slice) -> list[str]:
        return [it.name for it in self.grid.layout.bad_nodes()[nodes] if it.machine == self.grid.me]

    def keep_off_the_spare_core(self) -> None:
        """The starved nodes get a core that nothing else of the benchmark uses."""
        if self.mine(slice(2)):
            os.sched_setaffinity(0, os.sched_getaffinity(0) - {self.spare_core})

    def prepare(self, at: float) -> None:
        """Forms the grid, and writes the clients' past at memory's speed."""
        grid, stage = self.grid, self.stage
        self.save()
        gauges = "import sys; from measuring.apart.gauges import main; main(sys.argv[1])"
        grid.spawn("gauges", [sys.executable, "-B", "-c", gauges, str(stage.folder / "state")], Path(__file__).parents[2])
        sleep_until(at)
        with self.phase("forming", at):
            grid.start()
            grid.join()
        clients = [stage.client(it.number, it.rank, it.size, True) for it in self.sources]
        busy = sum(it.is_busy for it in self.sources)

        def write(clients: list[Client], versions: int) -> None:
            stage.perform([(back_up, it, Plan(versions)) for it in clients], 3 * self.log.cores)

        # A grid makes some 500 tokens a second, so the busy clients do not wait for all.
        with self.phase("earlier versions", time.time(), clients), ThreadPoolExecutor(1) as beside:
            with self.phase("tokens", time.time(), clients):
                writing = beside.submit(write, stage.enrol(clients[:busy]), EARLIER_VERSIONS)
                stage.enrol(clients[busy:])
            write(clients[busy:], VERSIONS_OF_A_SMALL_CLIENT)
            writing.result()
        ensure(not stage.failures, f"before the night, {stage.failures[:1]}")

    def slow_down(self, at: float, seconds: int) -> None:
        """Starts all daemons again, so that they have never seen a quick disk."""
        grid = self.grid
        self.keep_off_the_spare_core()
        sleep_until(at)
        grid.end(signal.SIGTERM, "coordinator")
        sleep_until(at + NODES_STOP_SECONDS)
        grid.end(signal.SIGTERM, "node")
        grid.env |= self.stage.disks.env
        sleep_until(at + RESTART_SECONDS)
        with self.phase("restart on hard disks", at + RESTART_SECONDS, self.is_head):
            grid.start(*rebuild_after(seconds))
            if self.is_head:
                self.stage.settle()

    def night(self, at: float, offer: Offer, checker: Path | None) -> None:
        grid, stage, log = self.grid, self.stage, self.log
        self.keep_off_the_spare_core()
        ensure(len(stage.disks.arms()) >= len(grid.pids("node")) * grid.layout.disks_a_node, "the disks are not slow")
        counts = grid.layout.counts(offer.rate * MB * grid.layout.disks * offer.seconds)
        counts = [counts[it.number] for it in self.sources]
        before = grid.call_times()
        ensure(time.time() < at, "the night was to begin before this machine was ready")
        sleep_until(at - NOTICE_SECONDS)
        deadline = at + offer.seconds + marks.GRACE_SECONDS + marks.SETTLING_SECONDS
        acts = self.acts(deadline) if offer.has_faults else {}
        load = self.start_checker(checker, offer) if checker and self.is_head else None
        with happening(acts, at, offer.seconds, stage.say):
            log.offer, log.night = offer, Night(at, offer.seconds, counts, self.back_up(at, offer, counts))
        sleep_until(at + offer.seconds + marks.GRACE_SECONDS)
        log.call_times = {name: it - before.get(name, 0) for name, it in grid.call_times().items()}
        expected = {it.name for it in grid.nodes if offer.has_faults or not it.joins_later}
        gone = expected - set(grid.pids("node")) - set(self.mine(slice(2, 3)))
        stage.failures += [f"{name} has ended by itself" for name in gone]
        if self.is_head:
            self.wait_until_settled(deadline)
        if checker and load:
            load.wait()
            self.hear_checker(checker, at, offer)

    def acts(self, deadline: float) -> dict[str, Callable[[], object]]:
        """Those of the timetable's events in which this machine has a part."""
        grid, starved = self.grid, self.mine(slice(2))
        killed, frozen = self.mine(slice(2, 3)), self.mine(slice(3, 4))

        def starve() -> None:
            self.stage.starve(starved, self.spare_core)
            while self.stage.rivals:
                grid.remember(f"rival-{len(self.stage.rivals)}", self.stage.rivals.pop().pid)

        acts: list[tuple[str, object, Callable[[], object]]] = [
            ("collection", self.is_head, lambda: self.collect(deadline)),
            ("starving", starved, starve),
            ("kill", killed, lambda: grid.send(signal.SIGKILL, *killed)),
            ("freeze", frozen, lambda: grid.send(signal.SIGSTOP, *frozen)),
            ("growth", any(it.joins_later for it in grid.nodes), lambda: grid.start_nodes(joins_later=True)),
        ]
        return {event: act for event, has_a_part, act in acts if has_a_part}

    def collect(self, deadline: float) -> None:
        began, collection = time.time(), self.stage.collect()
        try:
            if code := collection.wait(deadline - began):
                self.stage.failures.append(f"gc failed with exit code {code}")
            self.log.phases["collection"] = began, time.time()
        except subprocess.TimeoutExpired:
            collection.kill()

    def back_up(self, at: float, offer: Offer, counts: list[int]) -> list[Record]:
        """A busy client has a process. The others have threads, and their backups begin evenly over the night."""
        busy: list[Job] = []
        small: list[tuple[Client, Plan]] = []
        for source, client, count in zip(self.sources, self.stage.clients, counts, strict=True):
            plan = paced_plan(count, at, offer.seconds)
            if source.is_busy:
                busy.append((back_up, client, plan))
            else:
                lasts = offer.open_share * offer.seconds
                start = at + (source.number * 0.618034 % 1) * (offer.seconds - lasts)
                small.append((client, replace(plan, start=start, period=lasts)))
        with ThreadPoolExecutor(1 + len(small)) as threads:
            of_small = [threads.submit(back_up, *it) for it in small]
            records = self.stage.perform(busy, 1 + len(busy))
            for record in (it.result() for it in of_small):
                self.stage.failures += record.failures
                records.append(record)
        # Only their sum is wanted, and apart they are large.
        for record in records[1:]:
            records[0].progress.update(record.progress)
            record.progress.clear()
        return records

    def wait_until_settled(self, deadline: float) -> None:
        """The report takes the time from the statuses. This only keeps the next step from beginning too soon."""
        wait = self.grid.command("status", "--wait", f"{max(1, deadline - time.time()):.0f}s")
        subprocess.run(wait, env=self.grid.env, capture_output=True)
        time.sleep(3)

    def start_checker(self, checker: Path, offer: Offer) -> subprocess.Popen[bytes]:
        flags = ["--config", self.grid.config, "--seconds", offer.seconds, "--seed", self.log.seed]
        command = [checker, "load", *flags, "--record", self.stage.folder / "record.jsonl"]
        return self.grid.spawn("checker", [*map(str, command)])

    def hear_checker(self, checker: Path, at: float, offer: Offer) -> None:
        folder, events = self.stage.folder, ["starving", "kill", "freeze"] * offer.has_faults
        end = at + offer.seconds
        (folder / "faults").write_text("".join(f"{at + second_of(it, offer.seconds)} {end} {it}\n" for it in events))
        command = [checker, "check", folder / "record.jsonl", "--faults", folder / "faults"]
        verdict = subprocess.run([*map(str, command)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.log.checker_says = verdict.stdout
        self.stage.failures += [f"the checker ended with {verdict.returncode}"] * bool(verdict.returncode)

    def check(self, at: float) -> None:
        """Restores and compares every version that is kept, from free disks."""
        self.log.checked_at = time.time()
        self.grid.end(signal.SIGKILL, "rival")
        self.stage.disks.set_free(True)
        sleep_until(at)
        with self.phase("restoring all", at, self.sources):
            self.log.restored_bytes = self.stage.check(3 * self.log.cores)

    def down(self) -> None:
        self.grid.end(signal.SIGKILL)
        run("umount", "--lazy", self.stage.folder)
        self.stage.folder.rmdir()
