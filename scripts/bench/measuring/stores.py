"""The tools that Gridvault is compared with, and Gridvault itself, behind one face."""

import contextlib
import json
import os
import shlex
import shutil
import subprocess
import tempfile
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .grid import LocalGrid
from .machine import Broken, cpu_seconds, reap, run
from .script import OPTIONS, REPOSITORY

# `stream` holds the flags with which `gridvault bench stream` makes it.
Backup = namedtuple("Backup", "key stream")
Done = namedtuple("Done", "client bytes seconds cpu start_up_cpu peak")


class Store:
    """A tool that takes each backup on the stdin of a new process, and gives it back on stdout."""

    def __init__(self, folder, clients):
        self.folder, self.clients, self.env = folder, clients, dict(os.environ)
        self.start_up_cpu, self.servers = {}, []
        folder.mkdir()

    def run(self, *command):
        return run(*command, env=self.env)

    def server_cpu(self):
        return cpu_seconds(self.servers)

    def close(self):
        shutil.rmtree(self.folder)

    def disk_bytes(self):
        return int(subprocess.run(["du", "-sB1", self.folder / "data"], capture_output=True).stdout.split()[0])

    def prepare(self, backups, night):
        """Called before a night's backups, and not timed."""

    def transfer(self, client, backup, night, restore=False):
        stream = [OPTIONS.gridvault, "bench", "stream", *backup.stream, "--night", str(night)]
        size = int(run(*stream, "--length"))
        source = subprocess.Popen(stream, stdout=subprocess.PIPE)
        command = [str(word) for word in (self.get if restore else self.put)(client, backup.key, night)]
        stdin, stdout = (subprocess.DEVNULL, subprocess.PIPE) if restore else (source.stdout, subprocess.DEVNULL)
        with tempfile.TemporaryFile() as log:
            started = time.monotonic()
            tool = subprocess.Popen(command, stdin=stdin, stdout=stdout, stderr=log, env=self.env)
            if restore:
                expected = source.stdout.fileno()
                same = subprocess.call(["cmp", "-", f"/dev/fd/{expected}"], stdin=tool.stdout, pass_fds=[expected]) == 0
                tool.stdout.close()
            source.stdout.close()
            cpu, peak = reap(tool)
            seconds = time.monotonic() - started
            source.wait()
            if tool.returncode != 0 or (restore and not same):
                log.seek(0)
                raise Broken(f"{shlex.join(command)} failed, or returned wrong bytes:\n{log.read().decode()}")
        return Done(client, size, seconds, cpu, self.start_up_cpu.get(restore, 0), peak)

    def measure_start_up(self):
        """What it costs to back up and to restore one byte."""
        byte = Backup("start-up", ["--seed", "0", "--size", "1"])
        self.start_up_cpu = {restore: self.transfer(0, byte, 0, restore).cpu for restore in (False, True)}

    def measure(self, work):
        """Calls `work` for all clients at once. Each call returns a list of what it has done."""
        started, server_cpu = time.monotonic(), self.server_cpu()
        with ThreadPoolExecutor(self.clients) as pool:
            done = [one for ones in pool.map(work, range(self.clients)) for one in ones]
        return time.monotonic() - started, self.server_cpu() - server_cpu, done


class Restic(Store):
    def __init__(self, folder: Path, clients: int, binary: str = "restic") -> None:
        super().__init__(folder, clients)
        self.binary = binary

    def start(self):
        self.env.update(RESTIC_REPOSITORY=self.folder / "data", RESTIC_PASSWORD="compare")
        self.env.update(RESTIC_CACHE_DIR=self.folder / "cache")
        self.run(self.binary, "init")

    def put(self, client, key, night):
        return [self.binary, "backup", "--quiet", "--stdin", "--host", key, "--tag", night]

    def get(self, client, key, night):
        return [self.binary, "dump", "--quiet", "--host", key, "--tag", night, "latest", "/stdin"]

    def expire(self, backups, keep):
        self.run(self.binary, "forget", "--prune", "--keep-last", keep)


class Borg(Store):
    def start(self):
        self.env.update(BORG_BASE_DIR=self.folder / "home", BORG_PASSPHRASE="compare")
        (self.folder / "data").mkdir()
        self.for_each_repository("borg", "init", "--encryption", "repokey")

    def for_each_repository(self, *command):
        with ThreadPoolExecutor(self.clients) as pool:
            list(pool.map(lambda client: self.run(*command, self.folder / f"data/{client}"), range(self.clients)))

    def archive(self, client, key, night):
        return f"{self.folder}/data/{client}::{key.replace('/', '-')}-{night}"

    def put(self, client, key, night):
        return ["borg", "create", "--compression", "zstd,1", self.archive(client, key, night), "-"]

    def get(self, client, key, night):
        return ["borg", "extract", "--stdout", self.archive(client, key, night)]

    def expire(self, backups, keep):
        self.for_each_repository("borg", "prune", "--keep-last", keep)
        self.for_each_repository("borg", "compact")


class Bupstash(Store):
    """It starts a server for each command, whose CPU time counts as its own."""

    def start(self) -> None:
        self.env.update(BUPSTASH_REPOSITORY=self.folder / "data", BUPSTASH_KEY=self.folder / "key")
        self.env.update(XDG_CACHE_HOME=self.folder / "cache")
        self.run("bupstash", "init")
        self.run("bupstash", "new-key", "-o", self.folder / "key")

    def put(self, client: int, key: str, night: int) -> list[str]:
        log = f"{self.folder}/sent-{client}"
        return ["bupstash", "put", "--quiet", "--send-log", log, f"key={key}", f"night={night}", "-"]

    def get(self, client: int, key: str, night: int) -> list[str]:
        cache = f"{self.folder}/queries-{client}"
        return ["bupstash", "get", "--quiet", "--query-cache", cache, f"key={key}", "and", f"night={night}"]

    def expire(self, backups: list[Backup], keep: int) -> None:
        items = [json.loads(line) for line in self.run("bupstash", "list", "--format", "jsonl1").splitlines()]
        for night in sorted({int(item["tags"]["night"]) for item in items})[:-keep]:
            self.run("bupstash", "rm", "--allow-many", f"night={night}")
        self.run("bupstash", "gc")


class Floor(Store):
    def start(self):
        (self.folder / "data").mkdir()

    def transfer(self, client, backup, night, restore=False):
        return Done(client, 0, 0, 0, 0, 0) if restore else super().transfer(client, backup, night)

    def put(self, client, key, night):
        return [Path(OPTIONS.gridvault).parent / "examples/floor"]

    def expire(self, backups, keep):
        pass


class Ceph(Store):
    def start(self):
        self.run(*self.command("up"))
        self.servers = (self.folder / "data/pids").read_text().split()

    def command(self, verb, *more):
        return [REPOSITORY / "scripts/bench/ceph-pool", verb, self.folder / "data", *more]

    def close(self):
        with contextlib.suppress(Broken):
            self.run(*self.command("down"))
        super().close()

    def put(self, client, key, night):
        return self.command("put", f"{key}-{night}")

    def get(self, client, key, night):
        return self.command("get", f"{key}-{night}")

    def expire(self, backups, keep):
        pass


class Gridvault(Store):
    def __init__(self, folder, clients, binary=None):
        super().__init__(folder, clients)
        self.grid = LocalGrid(folder / "data", binary=binary)
        self.env = self.grid.env

    def start(self):
        self.grid.up()
        self.servers = list(self.grid.pids().values())

    def close(self):
        with contextlib.suppress(Broken):
            self.grid.local("down")
        super().close()

    def put(self, client, key, night):
        return self.grid.command("put", key)

    def get(self, client, key, night):
        return self.grid.command("get", key)

    def expire(self, backups, keep):
        for backup in backups:
            versions = map(json.loads, self.grid.run("ls", backup.key, "--versions", "--json").splitlines())
            for version in sorted(root["version"] for root in versions if root["key"] == backup.key)[:-keep]:
                self.grid.run("rm", backup.key, "--version", version)
        self.grid.run("gc")


class GridvaultFromFiles(Gridvault):
    """`put` reads each night's streams from files that have just been written. Other streams still come by pipe."""

    def __init__(self, folder, clients, binary=None):
        super().__init__(folder, clients, binary)
        self.files = {}

    def prepare(self, backups, night):
        self.files = {backup.key: self.folder / f"source-{client}" for client, backup in enumerate(backups)}
        for backup in backups:
            with open(self.files[backup.key], "wb") as file:
                stream = [OPTIONS.gridvault, "bench", "stream", *backup.stream, "--night", str(night)]
                subprocess.run(stream, stdout=file, check=True)
                os.fsync(file.fileno())

    def put(self, client, key, night):
        return super().put(client, key, night) + ([self.files[key]] if key in self.files else [])


class GridvaultWhole(GridvaultFromFiles):
    def put(self, client: int, key: str, night: int) -> list[str]:
        return [*super().put(client, key, night), "--whole"]


class GridvaultWithSecret(GridvaultFromFiles):
    def start(self) -> None:
        super().start()
        self.grid.run("secret", "create", self.folder / "secret")
        self.env["GRIDVAULT_SECRET_FILE"] = str(self.folder / "secret")


class GridvaultFromOpenFiles(GridvaultFromFiles):
    """Each file is open for writing meanwhile, so `put` reads it twice, as it does a device."""

    def put(self, client: int, key: str, night: int) -> list[str]:
        holder = ["sh", "-c", 'exec "$@" 3>>"$0"', self.files[key]] if key in self.files else []
        return holder + super().put(client, key, night)
