"""Clients that seal streams and directories with a secret, and readers who lack it."""

import os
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
        """Searches for sealed bytes and file names, and for plain ones to show that the search can find any."""
        plain = (TELLTALE[0] + 3, TELLTALE[1])
        self.calls.insist(self.calls.put, "telltale/plain", [plain])
        self.calls.insist(self.calls.put, "telltale/sealed", [])
        pairs = [(piece(*plain), piece(*TELLTALE)), *zip(self.one_file("plain"), self.one_file("sealed"), strict=True)]
        found = [{"plain": 0, "sealed": 0} for _ in pairs]
        folders = [*map(self.grid.disk, self.grid.nodes), f"{self.grid.folder}/second"]
        # A node removes the folders that it has emptied, which `rglob` would take for an error.
        paths = (Path(top, name) for folder in folders for top, _, names in os.walk(folder) for name in names)
        for path in filter(Path.is_file, paths):
            try:
                data = path.read_bytes()
            except FileNotFoundError:
                continue
            for counts, pair in zip(found, pairs, strict=True):
                for kind, text in zip(counts, pair, strict=True):
                    counts[kind] += text[100:108] in data or text[108:116] in data  # A fragment may end within one.
        for counts in found:
            self.record.add(op="search", found=counts)

    def one_file(self, kind: str) -> tuple[bytes, bytes]:
        """Backs up a directory with one file, and returns its name and its bytes. Neither can be compressed."""
        rng, folder = random.Random(kind), Path(self.calls.scratch())
        name, data = rng.randbytes(250).translate(None, b"/\0"), rng.randbytes(20_000)
        folder.mkdir()
        (folder / os.fsdecode(name)).write_bytes(data)
        self.calls.insist(self.calls.backup, f"dirs/{kind}/telltale", str(folder))
        return name, data
