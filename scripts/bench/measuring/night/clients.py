"""The clients. Each is a process that pipes `gridvault bench stream` into `gridvault put`, at the pace of its plan.

Nothing here trusts the program's own figures: time and progress are taken at the pipe. As a program, this module does
one client's job, which comes on stdin.
"""

import contextlib
import fcntl
import json
import os
import pickle
import select
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any, cast

from ..machine import MIB, ensure, reap

KEEP = 2
PIECE = MIB
TICKS_A_SECOND = 10


@dataclass
class Client:
    program: str
    # Has its token in `client.toml`, its cache, and its `secret` if it seals.
    folder: Path
    seed: int
    number: int
    size: int
    has_image: bool
    seals: bool
    next_night: int = 0
    # The night of each version that has not expired.
    kept: dict[int, int] = field(default_factory=dict)

    @property
    def key(self) -> str:
        return f"night/client-{self.number}/data"

    def start(self, *words: object, **how: Any) -> subprocess.Popen[bytes]:
        env = os.environ | {"GRIDVAULT_CONFIG": str(self.folder / "client.toml")}
        env |= {"XDG_CACHE_HOME": str(self.folder), "XDG_STATE_HOME": str(self.folder)}
        env |= {"GRIDVAULT_SECRET_FILE": str(self.folder / "secret")} if self.seals else {}
        with (self.folder / "log").open("ab") as log:
            return subprocess.Popen([self.program, *map(str, words)], env=env, stderr=log, **how)

    @contextlib.contextmanager
    def output_of(self, *words: object) -> Iterator[tuple[subprocess.Popen[bytes], IO[bytes]]]:
        with self.start(*words, stdout=subprocess.PIPE) as process:
            yield process, widened(process.stdout)

    def source(self, night: int) -> list[object]:
        recipe: list[object] = ["--seed", self.seed, "--client", self.number, "--size", self.size, "--night", night]
        return ["bench", "stream", *recipe, *["--image"] * self.has_image]

    def complaint(self, what: str) -> str:
        last_words = (self.folder / "log").read_text(errors="replace").strip().rpartition("\n")[2]
        return f"{what} of client {self.number} failed: {last_words}"


@dataclass
class Plan:
    """`count` backups, one after another. Each is read evenly over `period` seconds, or with 0 as fast as it goes.

    A client that is late goes as fast as it can until it has caught up. Times are those of the wall clock.
    """

    count: int
    start: float = 0
    period: float = 0
    # No backup begins after this time,
    stop: float = float("inf")
    # and one that is still running at this time has failed.
    give_up: float = float("inf")


@dataclass
class Backup:
    due: float
    ended: float
    bytes: int
    new_bytes: int
    sent_bytes: int
    # The longest that the program took no data although some was due, or kept the acknowledgement waiting.
    stall: float
    # From its last byte to the acknowledgement.
    commit: float = 0


@dataclass
class Record:
    """What one client has seen."""

    client: Client
    backups: list[Backup] = field(default_factory=list)
    # The bytes taken in each tick of the wall clock: by backups that were then acknowledged, or from restores.
    progress: Counter[int] = field(default_factory=Counter)
    failures: list[str] = field(default_factory=list)
    # The longest stall of the backups that failed.
    stall: float = 0
    # All the time for which the program took no data although some was due.
    held_up: float = 0
    # These two tell whether the load generator kept up.
    waited_for_data: float = 0
    overslept: float = 0
    # CPU seconds: of making and pacing the data, and of `put` and `rm`.
    generator_cpu: float = 0
    program_cpu: float = 0


def widened(pipe: IO[bytes] | None) -> IO[bytes]:
    assert pipe
    fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, PIECE)
    return pipe


def tick() -> int:
    return int(time.time() * TICKS_A_SECOND)


def sleep_until(moment: float) -> float:
    """Returns by how much it overslept."""
    if (left := moment - time.time()) <= 0:
        return 0
    time.sleep(left)
    return time.time() - moment


def feed(source: int, sink: int, due: Callable[[int], float], record: Record, taken: Counter[int]) -> float:
    """Moves each piece once it is due, until either pipe ends. Returns the longest wait for the sink."""
    moved, stall, has_data = 0, 0.0, select.poll()
    has_data.register(source)
    while True:
        left = PIECE - moved % PIECE
        record.overslept = max(record.overslept, sleep_until(due(moved + left)))
        asked = time.time()
        has_data.poll()
        offered = time.time()
        record.waited_for_data += offered - asked
        try:
            count = os.splice(source, sink, left)
        except BrokenPipeError:
            count = 0
        waited = time.time() - offered
        stall, record.held_up = max(stall, waited), record.held_up + waited
        if not count:
            return stall
        moved += count
        taken[tick()] += count


def back_up_once(record: Record, start: float, plan: Plan) -> None:
    client, taken = record.client, Counter[int]()
    night, client.next_night = client.next_night, client.next_night + 1
    with (
        client.output_of(*client.source(night)) as (maker, source),
        client.start("put", client.key, "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as put,
    ):
        patience = threading.Timer(min(plan.give_up - time.time(), threading.TIMEOUT_MAX), put.kill)
        patience.daemon = True
        patience.start()

        def due(offset: int) -> float:
            return start + plan.period * min(1, offset / client.size)

        stall = feed(source.fileno(), widened(put.stdin).fileno(), due, record, taken)
        fed = time.time()
        answer, _ = put.communicate()
        ended = time.time()
        patience.cancel()
        source.close()
        record.generator_cpu += reap(maker)[0]
    stall = max(stall, ended - fed)
    if put.returncode:
        record.stall = max(record.stall, stall)
        record.failures.append(client.complaint(f"with exit code {put.returncode}, a backup"))
        return
    ensure(maker.returncode == 0, client.complaint("the source"))
    stored = json.loads(answer)
    if stored["bytes"] != taken.total():
        record.failures.append(f"client {client.number} gave {taken.total()} bytes, and {stored['bytes']} were stored")
    client.kept[stored["version"]] = night
    record.progress += taken
    sizes = taken.total(), stored["new_bytes"], stored["sent_bytes"]
    record.backups.append(Backup(start + plan.period, ended, *sizes, stall, ended - fed))


def back_up(client: Client, plan: Plan) -> Record:
    record = Record(client)

    def expire(version: int) -> None:
        if client.start("rm", client.key, "--version", version, stdout=subprocess.DEVNULL).wait():
            record.failures.append(client.complaint("an expiry"))

    # The next backup does not wait for an expiry.
    with ThreadPoolExecutor(1) as beside:
        for number in range(plan.count):
            start = plan.start + number * plan.period
            sleep_until(start)
            if time.time() >= plan.stop:
                break
            back_up_once(record, start, plan)
            for version in sorted(client.kept)[:-KEEP]:
                del client.kept[version]
                beside.submit(expire, version)
    used = os.times()
    record.program_cpu = used.children_user + used.children_system - record.generator_cpu
    record.generator_cpu += used.user + used.system
    return record


def restore_once(record: Record, version: int, stop: float = float("inf")) -> None:
    """Compares every byte with the source's."""
    client, offset = record.client, 0
    with (
        client.output_of("get", client.key, "--version", version) as (get, restored),
        client.output_of(*client.source(client.kept[version])) as (_, source),
    ):
        while (piece := restored.read(PIECE)) == source.read(PIECE):
            if not piece:
                break
            offset += len(piece)
            record.progress[tick()] += len(piece)
            if time.time() >= stop:
                get.kill()
                return
        else:
            if len(piece) == PIECE or get.wait() == 0:
                get.kill()
                record.failures.append(f"version {version} of {client.key} is WRONG in the MiB from byte {offset}")
                return
        if get.wait():
            record.failures.append(client.complaint("a restore"))


def check(client: Client, _: Plan) -> Record:
    """Restores every version that the client has kept."""
    record = Record(client)
    for version in client.kept:
        restore_once(record, version)
    return record


def keep_restoring(client: Client, plan: Plan) -> Record:
    """Restores the newest version again and again, from the plan's start to its stop."""
    record = Record(client)
    sleep_until(plan.start)
    while time.time() < plan.stop and not record.failures:
        restore_once(record, max(client.kept), plan.stop)
    return record


Job = tuple[Callable[[Client, Plan], Record], Client, Plan]


def run_all(jobs: list[Job], at_once: int | None = None) -> list[Record]:
    """Gives each job a process of its own, and brings the clients up to date."""

    def run_one(job: Job) -> Record:
        command = [sys.executable, "-B", "-m", __name__]
        done = subprocess.run(command, cwd=Path(__file__).parents[2], input=pickle.dumps(job), capture_output=True)
        ensure(done.returncode == 0, f"a client has crashed:\n{done.stderr.decode()}")
        record = cast(Record, pickle.loads(done.stdout))
        job[1].next_night, job[1].kept = record.client.next_night, record.client.kept
        return record

    with ThreadPoolExecutor(at_once or len(jobs)) as threads:
        return list(threads.map(run_one, jobs))


if __name__ == "__main__":
    work, *arguments = pickle.load(sys.stdin.buffer)
    pickle.dump(work(*arguments), sys.stdout.buffer)
