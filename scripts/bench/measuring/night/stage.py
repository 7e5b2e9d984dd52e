"""A grid on emulated hard disks, with its clients, its past and its faults."""

import contextlib
import hashlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..grid import LocalGrid
from ..machine import GIB, MIB, ensure, note, run
from ..script import OPTIONS, scratch_folder
from .clients import Client, Job, Plan, Record, back_up, check, run_all
from .disks import HardDisks
from .marks import Status
from .watch import fullness

# The program under test makes the data too, so it must make the same as every other.
KNOWN_STREAM = "bench stream --seed 1 --client 2 --night 30 --size 16MiB --image"
KNOWN_SHA256 = "fa3897b7bc786f7c84437cc26eb5f094172fd71483bcdfb089a903f6fde9e39f"
# The data compresses by half, and is stored with 12 fragments for 9.
STORED_A_NEW_BYTE = 0.68
RIVALS = 64


def confine() -> None:
    """Starts the script again with its own network, mounts and processes, all of which end with it."""
    if os.getpid() != 1:
        ensure(os.geteuid() == 0, "run it as root: it needs namespaces of its own")
        spaces = "unshare --net --pid --mount --fork --mount-proc --kill-child".split()
        os.execvp("unshare", [*spaces, sys.executable, sys.argv[0], "--gridvault", OPTIONS.gridvault, *sys.argv[1:]])
    run("ip", "link", "set", "lo", "up")


def mount_memory(folder: Path) -> None:
    # The size is only nominal, so that neither nodes nor caches take the file system for nearly full.
    run("mount", "-t", "tmpfs", "-o", "size=4T,nr_inodes=100M", "night", folder)


@contextlib.contextmanager
def folder_in_memory() -> Iterator[Path]:
    with scratch_folder() as folder:
        mount_memory(folder)
        try:
            yield folder
        finally:
            run("umount", "--lazy", folder)


class Stage:
    """The grid's disks are as quick as memory until `slow_down`."""

    def __init__(self, folder: Path, grid: LocalGrid, seed: int) -> None:
        self.folder, self.grid, self.seed, self.began = folder, grid, seed, time.time()
        self.disks = HardDisks(folder / "arms", grid.folder / "data")
        self.clients: list[Client] = []
        self.failures: list[str] = []
        self.rivals: list[subprocess.Popen[bytes]] = []
        data = subprocess.run(grid.command(*KNOWN_STREAM.split()), capture_output=True, check=True).stdout
        ensure(hashlib.sha256(data).hexdigest() == KNOWN_SHA256, "this program's `bench stream` makes other data")

    def say(self, text: str) -> None:
        note(f"[{time.time() - self.began:4.0f} s] {text}")

    def add_clients(self, sizes: list[int], is_mixed: bool) -> list[Client]:
        first = len(self.clients)
        return self.enrol([self.client(first + rank, rank, size, is_mixed) for rank, size in enumerate(sizes)])

    def client(self, number: int, rank: int, size: int, is_mixed: bool) -> Client:
        """In a mixed crowd, nine in ten have the system image, and every other is a tenant that seals."""
        has_image, seals = is_mixed and rank % 10 != 9, is_mixed and rank % 2 == 1
        return Client(self.grid.binary, self.folder / f"client-{number}", self.seed, number, size, has_image, seals)

    def enrol(self, clients: list[Client]) -> list[Client]:
        """Each gets its own token. Those that do not seal share a domain."""

        def enrol(client: Client) -> None:
            name = client.folder.name
            client.folder.mkdir()
            domain = ["--domain", name] * client.seals
            self.grid.run("token", "create", name, "--role", "write", *domain, "--out", client.folder / "client.toml")
            if client.seals:
                self.grid.run("secret", "create", client.folder / "secret")

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(enrol, clients))
        self.clients += clients
        return clients

    def perform(self, jobs: list[Job], at_once: int | None = None) -> list[Record]:
        records = run_all(jobs, at_once)
        self.failures += [failure for record in records for failure in record.failures]
        return records

    def prepare(self, clients: list[Client], versions: int) -> None:
        self.perform([(back_up, it, Plan(versions)) for it in clients], len(os.sched_getaffinity(0)))
        ensure(not self.failures, f"before the night, {self.failures[:1]}")
        self.say(f"{len(clients)} clients have made {versions} more versions each")

    def settle(self) -> Status:
        self.grid.run("status", "--wait", "5m")
        # An idle node empties its journal after a second, and then has to report that.
        time.sleep(2.5)
        return self.grid.status()

    def fill(self, percent: float) -> None:
        """Adds backups that never change, as most of a real grid's do not. It nears the mark from below."""
        while (missing := percent - fullness(status := self.settle())) > 0.25:
            capacity = sum(node["capacity_bytes"] for node in status["nodes"])
            wanted = int((missing - 2 if missing > 4 else missing) / 100 * capacity / STORED_A_NEW_BYTE)
            count = max(min(16, 1 + wanted // (16 * MIB)), wanted // (2 * GIB))
            idle = self.add_clients([wanted // count] * count, is_mixed=False)
            self.prepare(idle, 1)
            for client in idle:
                run("rm", "-rf", client.folder / "gridvault-fingerprints")
        self.say(f"the grid is {fullness(status):.1f}% full")

    def slow_down(self, *flags: object) -> None:
        """Starts all processes again, so that they have never seen a quick disk."""
        self.grid.local("down")
        self.grid.env |= self.disks.env
        self.grid.local("up", *flags)
        nodes = self.settle()["nodes"]
        ensure(len(self.disks.arms()) == len(nodes), "the emulation is not in every node. Is the program linked statically?")
        self.say("the disks are hard disks now")

    def collect(self) -> subprocess.Popen[bytes]:
        """Begins a collection, which may outlast the night."""
        quiet = subprocess.DEVNULL
        return subprocess.Popen(self.grid.command("gc"), env=self.grid.env, stdout=quiet, stderr=quiet)

    def starve(self, names: list[str], core: int) -> None:
        """They share one core with many busy programs, each in a session of its own as a node is."""
        pids = self.grid.pids()
        for name in names:
            # It fails if a thread ends meanwhile, and misses one that begins. New threads inherit the core.
            while not is_pinned(pids[name], core):
                subprocess.run(["taskset", "-apc", str(core), str(pids[name])], capture_output=True)
        busy = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
        quiet = subprocess.DEVNULL
        self.rivals = [subprocess.Popen(busy, stdout=quiet, stderr=quiet, start_new_session=True) for _ in range(RIVALS)]

    def end_starving(self) -> None:
        while self.rivals:
            rival = self.rivals.pop()
            rival.send_signal(signal.SIGKILL)
            rival.wait()

    def check(self, at_once: int | None = None) -> int:
        """Restores and compares every version that is kept, from free disks. Returns the bytes."""
        self.end_starving()
        self.disks.set_free(True)
        clients = sorted(self.clients, key=lambda it: -it.size)
        records = self.perform([(check, it, Plan(0)) for it in clients], at_once or len(os.sched_getaffinity(0)))
        self.say("all backups have been restored")
        return sum(record.progress.total() for record in records)


def is_pinned(pid: int, core: int) -> bool:
    try:
        return all(os.sched_getaffinity(int(thread)) == {core} for thread in os.listdir(f"/proc/{pid}/task"))
    except ProcessLookupError:
        return False
