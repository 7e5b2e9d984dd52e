"""Emulated hard disks: builds `calls.c`, and reads what it counts."""

import mmap
import struct
import time
from collections import Counter
from pathlib import Path

from ..machine import run

# As in `drive.h`.
WAYS = ("read", "write", "commit")
KINDS = ("journal", "container", "log", "checkpoint", "draft", "folder", "other")
UNITS = ("seeks", "bytes", "ns")
CELLS = [(way, kind, unit) for way in WAYS for kind in KINDS for unit in UNITS]
ARM = struct.Struct(f"2Q{len(CELLS)}Q")

Costs = Counter[tuple[str, str, str]]


class HardDisks:
    """Each folder `NODE/DISK` in `under` is a hard disk to the nodes that are started with `self.env`."""

    def __init__(self, folder: Path, under: Path) -> None:
        self.folder, library = folder, folder / "hard-disks.so"
        folder.mkdir()
        run("cc", "-O2", "-Wall", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("calls.c"))
        self.env = {"LD_PRELOAD": str(library), "HARD_DISKS": str(folder), "HARD_DISKS_UNDER": str(under)}

    def arms(self) -> dict[str, Path]:
        """By `NODE.DISK`. A disk has an arm once its node has opened it."""
        return {path.stem: path for path in self.folder.glob("*.arm") if path.stat().st_size == ARM.size}

    def set_free(self, is_free: bool) -> None:
        """Free disks go on counting, but make nobody wait."""
        for path in self.arms().values():
            with path.open("r+b") as file, mmap.mmap(file.fileno(), ARM.size) as arm:
                arm[0] = is_free

    def costs(self) -> Costs:
        """Of all disks so far, by way, kind and unit."""
        total: Costs = Counter()
        for path in self.arms().values():
            total.update(dict(zip(CELLS, ARM.unpack(path.read_bytes())[2:], strict=True)))
        return total

    def loads(self) -> dict[str, tuple[float, float]]:
        """For each arm, the seconds of work that it has done, and those that it has yet to do."""
        loads = {}
        for name, path in self.arms().items():
            _, idle_at, *cells = ARM.unpack(path.read_bytes())
            queued = max(0, idle_at - time.monotonic_ns())
            loads[name] = (sum(cells[UNITS.index("ns") :: len(UNITS)]) - queued) / 1e9, queued / 1e9
        return loads

    def uncharged(self) -> list[str]:
        """The calls for which the emulation has no rule. Any of them voids a run."""
        path = self.folder / "uncharged"
        return sorted(set(path.read_text().splitlines())) if path.exists() else []


def total(costs: Costs, unit: str, way: str | None = None, kind: str | None = None) -> int:
    return sum(n for (w, k, u), n in costs.items() if u == unit and way in (None, w) and kind in (None, k))
