"""A second grid, which `sync` fills while its nodes die and it deletes and collects by itself."""

import json
import os
import random
import shutil
import signal
from typing import Any

from calls import digest, together, tree_digest
from grid import BIN, sh
from record import Entry
from workload import Client, Feature

PREFIXES = ["kept/", "nights/", "dirs/", "hot/", "cached/"]


class Copies(Feature):
    def set_up(self) -> list[Client]:
        self.where = f"--dir={self.grid.folder}/second"
        self.config = f"{self.grid.folder}/second/client.toml"
        sh(f"{BIN} local up {self.where} --nodes=13 --slots-per-node=3 --epoch-every=15s --container-size=1MiB")
        return [(self.copy, 2), (self.kill, 15)]

    def kill(self, rng: random.Random, _: int) -> None:
        node = rng.choice(
            [each for each in json.loads(sh(f"{BIN} local ls {self.where} --json")) if each["role"] == "node"]
        )
        os.kill(node["pid"], signal.SIGKILL)
        self.workload.stopping.wait(rng.uniform(1, 8))
        sh(f"sleep 1; {BIN} local start {self.where} {node['name']}")

    def sync(self, prefix: str, **entry: Any) -> Entry:
        return self.calls.run("sync", "sync", prefix, f"--to={self.config}", prefix=prefix, **entry)

    def ls(self, prefix: str, **entry: Any) -> Entry:
        def after(code: int, out: bytes) -> Entry:
            rows = [] if code else map(json.loads, out.splitlines())
            return {"copies": [{name: row[name] for name in ("key", "version", "address", "id")} for row in rows]}

        arguments = ["ls", prefix, "--versions", "--json"]
        return self.calls.run("ls-copies", *arguments, config=self.config, prefix=prefix, after=after, **entry)

    def read(self, copy: Entry, **entry: Any) -> Entry:
        path, is_tree = self.calls.scratch(), copy["key"].startswith("dirs/")

        def after(code: int, out: bytes) -> Entry:
            return {} if code else {"hash": tree_digest(path) if is_tree else digest(out)}

        arguments = ["restore", copy["key"], path] if is_tree else ["get", copy["key"]]
        arguments.append(f"--version={copy['version']}")
        entry = self.calls.run("get-copy", *arguments, config=self.config, after=after, **copy, **entry)
        shutil.rmtree(path, ignore_errors=True)
        return entry

    def copy(self, rng: random.Random, _: int) -> None:
        """Syncs a prefix. Reads some copies, and deletes all but the last two of each key."""
        self.calls.insist(self.sync, prefix := rng.choice(PREFIXES))
        copies = self.ls(prefix)["copies"]
        for copy in rng.sample(copies, min(3, len(copies))):
            self.calls.insist(self.read, copy)
        for copy in copies:
            if sum(each["key"] == copy["key"] and each["version"] > copy["version"] for each in copies) >= 2:
                self.calls.run("rm-copy", "rm", copy["key"], f"--version={copy['version']}", config=self.config, **copy)

    def at_rest(self) -> None:
        for prefix in PREFIXES:
            self.calls.insist(self.sync, prefix)
            self.calls.insist(self.ls, prefix)

    def when_empty(self) -> None:
        """The first grid has nothing left. A sync takes nothing from the second, where every copy restores."""
        self.at_rest()
        self.calls.run("admin", "gc", config=self.config)
        together(lambda copy: self.calls.insist(self.read, copy), self.calls.insist(self.ls, "")["copies"])
