#!/usr/bin/env python3
"""A grid with four ext4 file systems of 8 MiB is full, two nodes restart, half of the backups are deleted, and `gc`
compacts. No disk may fail, and the grid must take backups again. A race: it showed in each of 6 runs. Needs root."""
import sys; sys.dont_write_bytecode = True
from grid import *

grid = Grid(nodes=14, fs="ext4", mib=[8] * 4 + [12] * 6 + [32] * 4)
while grid.put(f"backup-{len(grid.sums)}", 2, "10s"):
    pass
"full" in grid.error or cannot(grid.error)
grid.kill(*grid.nodes[:2])
time.sleep(4)
grid.must("local", "start", "--dir", grid.dir, *grid.nodes[:2])
time.sleep(10)
for key in list(grid.sums)[::2]:
    grid.must("rm", key)
grid.run("gc", "--timeout", "30s", limit=45)
is_writable = grid.put("afterwards", 2, "30s")
failed = sum("has failed" in grid.log(node) for node in grid.nodes)
print(grid.summary())
verdict(failed or not is_writable, f"{failed} disks have failed at some time; the next backup {'works' if is_writable else 'fails'}")
