"""A grid that takes backups night after night, and is watched meanwhile."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..grid import LocalGrid
from ..machine import GIB, MB, Broken, ensure, note
from ..script import OPTIONS
from .status import is_settled, summary

CLIENTS, KEEP = 64, 2
NIGHT_BYTES = 4 * GIB
# Older backups, so that repair and growth have enough to do.
BALLAST_BYTES = 12 * GIB
QUIET_SECONDS = 8
TIMEOUT_SECONDS = 150


def scaled(size):
    return int(size * OPTIONS.scale)


def span(night):
    return night["started_ms"] / 1e3, night["started_ms"] / 1e3 + night["seconds"]


class Grid(LocalGrid):
    """A fresh local grid, whose status is read four times a second in disturbed and undisturbed phases alike."""

    def __init__(self, nodes, *flags, watch_every=0.25):
        folder = Path(tempfile.mkdtemp(prefix="gridvault-disturb.", dir=OPTIONS.dir))
        super().__init__(folder, "--nodes", nodes, *flags, *(["--budget", OPTIONS.budget] if OPTIONS.budget else []))
        self.watch_every = watch_every
        self.seed, self.nights = random.getrandbits(48), []
        self.backups = {}  # How many the grid must hold, by seed.
        self.history = []  # When each status was asked for, and what it said.
        self.closing, self.night_ended = threading.Event(), threading.Event()

    def up(self):
        super().up()
        threading.Thread(target=self.watch, daemon=True).start()
        self.wait(is_settled)

    def __exit__(self, failure, *_):
        self.closing.set()
        everyone = self.pids("s3", "etcd", "coordinator", "node") if (self.folder / "grid.json").exists() else {}
        for pid in everyone.values():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        if failure is Broken:
            self.tell_warnings()
            shutil.rmtree(self.folder / "data", ignore_errors=True)
            note(f"the logs are kept in {self.folder}")
        else:
            shutil.rmtree(self.folder, ignore_errors=True)
        os.sync()

    def tell_warnings(self):
        lines = (line for log in self.folder.glob("logs/*") for line in log.read_text(errors="replace").splitlines())
        found = (re.search(r"(WARN|ERROR) \S+ (.*)|panicked.*", line) for line in lines)
        kinds = Counter(re.sub(r"\d+", "N", match[2] or match[0])[:100] for match in found if match)
        for text, count in kinds.most_common(4):
            note(f"{count} x {text}")

    def run(self, *words, **how):
        try:
            done = subprocess.run(
                self.command(*words), env=self.env, capture_output=True, text=True, timeout=2 * TIMEOUT_SECONDS, **how
            )
        except subprocess.TimeoutExpired:
            raise Broken(f"`{words[0]}` does not end: {summary(self.history[-1][1])}") from None
        ensure(done.returncode == 0, f"`{words[0]}` failed: {(done.stdout[-400:] + done.stderr[-400:]).strip()}")
        return done.stdout

    def watch(self):
        while not self.closing.wait(self.watch_every):
            with contextlib.suppress(Broken, OSError):
                self.history.append((time.time(), self.status()))

    def wait(self, test=bool):
        """The first status that passes the test, of those asked for from now on."""
        began = time.time()
        while time.time() < began + TIMEOUT_SECONDS:
            if self.history and self.history[-1][0] >= began and test(status := self.history[-1][1]):
                return status
            time.sleep(0.02)
        raise Broken(f"waited in vain for {test.__name__}: {self.history and summary(self.history[-1][1])}")

    def statuses(self, since, until=float("inf")):
        return [status for when, status in self.history if since <= when <= until]

    def fill(self, size):
        seed = random.getrandbits(48)
        self.run("bench", "first-night", "--seed", seed, "--size", size, "--sample", 0, "--timeout", "30s")
        self.backups[seed] = CLIENTS

    def back_up(self, *length, keep=KEEP):
        """Goes on with this grid's nights, and returns when they began and ended."""
        words = ["bench", "night", "--json", "--seed", self.seed, "--size", scaled(NIGHT_BYTES), "--keep", keep]
        words += ["--from-night", len(self.nights), "--sample", 0, *length]
        with tempfile.TemporaryFile() as report:
            bench = subprocess.Popen(self.command(*words), env=self.env, stdout=report, stderr=subprocess.PIPE, text=True)
            errors = []
            for line in bench.stderr:
                if line.startswith("night-"):
                    self.night_ended.set()
                elif "error" in line.lower():
                    errors.append(line.strip()[-250:])
            ensure(bench.wait() == 0, f"the bench failed: {errors[:1] + errors[1:][-1:]}")
            report.seek(0)
            nights = [phase for phase in json.load(report)["phases"] if phase["name"].startswith("night-")]
        self.nights += nights
        self.backups[self.seed] = CLIENTS * min(keep, len(self.nights))
        return span(nights[0])[0], span(nights[-1])[1]

    def back_up_for(self, seconds):
        return self.back_up("--duration", f"{seconds}s")

    def back_up_during(self, event, seconds=10):
        """Calls `event` in the middle of a night, and has nights go on, so many seconds at a time, until it returns."""

        def in_a_night():
            ensure(self.night_ended.wait(TIMEOUT_SECONDS), "a night does not end")
            time.sleep(0.2)
            return event()

        self.night_ended.clear()
        with ThreadPoolExecutor(1) as pool:
            outcome = pool.submit(in_a_night)
            first = len(self.nights)
            while not outcome.done():
                self.back_up_for(seconds)
            some = self.nights[first:][:12]
            note(" ".join(f"{night['seconds']:.1f}/{night['longest_stall_seconds']:.1f}" for night in some) + " (s/stall)")
            return outcome.result()

    def overlaps(self, windows):
        for night in self.nights:
            began, ended = span(night)
            seconds = sum(max(0, min(ended, until) - max(began, since)) for since, until in windows)
            if seconds > 0:
                yield night, seconds

    def rate(self, *windows):
        """MB/s. A night counts for as long as it overlaps the windows."""
        nights, seconds = zip(*self.overlaps(windows))
        return statistics.fmean([night["bytes_per_second"] for night in nights], seconds) / MB

    def stall(self, *windows):
        return max(night["longest_stall_seconds"] for night, _ in self.overlaps(windows))

    def restore_all(self):
        for seed, count in self.backups.items():
            self.run("bench", "check", "--seed", seed, "--expect", count)
        return sum(self.backups.values())

    def live_disks(self):
        return [disk for name in self.pids("node") for disk in (self.folder / "data" / name).glob("disk-*")]

    def fragment_count(self):
        """Stops the grid. Fails unless each block has 12 fragments on the nodes that ran, and nothing is left over."""
        self.wait(is_settled)
        disks = self.live_disks()
        self.local("down")
        fragment_count = json.loads(self.run("inspect", *disks))
        ensure(fragment_count["damaged_blocks"] == 0, f"blocks are damaged: {fragment_count}")
        return fragment_count
