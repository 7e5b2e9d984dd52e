"""Clients that seal streams and directories with a secret, and readers who lack it."""

import random
from pathlib import Path

from calls import TELLTALE, is_sealed, piece
from grid import BIN, sh
from workload import Client, Feature


class Sealing(Feature):
    def set_up(self) -> list[Client]:
        sh(f"{BIN} secret create {self.calls.secret} && {BIN} secret create {self.calls.secret}-other", "")
        return [
            (lambda rng, _: self.workload.nights(rng, "sealed"), 1.5),
            (lambda rng, _: self.workload.directories(rng, "sealed"), 3),
            (self.stranger, 3),
        ]

    def stranger(self, rng: random.Random, _: int) -> None:
        """Reads a sealed version with no secret or another, or a plain one as if it were sealed."""
        key, version = rng.choice(self.workload.mine(("nights/sealed/", "kept/")))
        secret = f"--secret={self.calls.secret}"
        flags = rng.choice([[], [f"{secret}-other"]]) if is_sealed(key) else [secret]
        arguments = ["get", key, f"--version={version}", *flags]
        self.calls.run("stranger", *arguments, key=key, version=version, after=lambda _, out: {"size": len(out)})

    def at_rest(self) -> None:
        """Searches the bare disks for sealed bytes, and for plain ones to show that the search can find any."""
        plain = (TELLTALE[0] + 3, TELLTALE[1])
        self.calls.insist(self.calls.put, "telltale/plain", [plain])
        self.calls.insist(self.calls.put, "telltale/sealed", [])
        found = {plain: 0, TELLTALE: 0}
        for path in (path for node in self.grid.nodes for path in Path(self.grid.disk(node)).rglob("*")):
            try:
                data = path.read_bytes()
            except (IsADirectoryError, FileNotFoundError):
                continue
            for each in found:
                found[each] += piece(*each)[100:124] in data
        self.record.add(op="search", found={"plain": found[plain], "sealed": found[TELLTALE]})
