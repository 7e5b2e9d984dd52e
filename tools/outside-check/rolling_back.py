"""Restores over what is there: another version, or what a restore has left that was killed."""

import contextlib
import random
import subprocess
from pathlib import Path

from calls import digest, is_sealed, tree_digest
from grid import BIN
from workload import Client, Feature


class RollingBack(Feature):
    def set_up(self) -> list[Client]:
        return [(self.directory, 2), (self.stream, 1.5)]

    def directory(self, rng: random.Random, _: int) -> None:
        if names := self.workload.mine("dirs/"):
            (key, version), path = rng.choice(names), f"{self.grid.folder}/rolled-back"
            self.run(rng, "restore", key, version, path, "--delete", "--allow-unrelated")

    def stream(self, rng: random.Random, _: int) -> None:
        if names := self.workload.mine(("nights/", "fresh/")):
            (key, version), path = rng.choice(names), f"{self.grid.folder}/in-place"
            self.run(rng, "get", key, version, path, "--in-place")

    def run(self, rng: random.Random, op: str, key: str, version: int, path: str, *flags: str) -> None:
        def after(code: int, _: bytes) -> dict[str, str]:
            return {} if code else {"hash": digest(Path(path).read_bytes()) if op == "get" else tree_digest(path)}

        arguments = [op, key, path, *flags, f"--version={version}"]
        if rng.random() < 0.5:
            command = [BIN, f"--config={self.grid.config()}", *[f"--secret={self.calls.secret}"] * is_sealed(key)]
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run(command + arguments, capture_output=True, timeout=rng.uniform(0.05, 0.5))
        self.calls.run(op, *arguments, key=key, version=version, rolls_back=True, after=after)
