#!/usr/bin/env python3
"""After a compaction two nodes are down, and three other disks have many short stretches overwritten. No two of those lie
side by side, so each byte has nine good columns. Backups cannot be read all the same. CONTROL=1 overwrites one stretch on
each of the three.
"""
import os

from grid import CONTROL, cannot, small, verdict

grid = small()
grid.must("put", "filler", input=os.urandom(1 << 20))
for n in range(60):
    grid.put(f"key-{n}", os.urandom(15_000)) or cannot(grid.error)
grid.must("rm", "filler")
grid.must("gc")
grid.restart()
container = max(grid.containers(), key=grid.size)
grid.kill(*[grid.holder(container, slot) for slot in (10, 11)])
for n in range(3 if CONTROL else 120):
    with open(grid.file(container, n % 3), "r+b") as file:
        file.seek(grid.size(container) - 60_000 + 200 * n)
        file.write(os.urandom(16))
broken = grid.unreadable()
verdict(broken, f"{len(broken)} of 60 backups cannot be read. {grid.error * bool(broken)}")
