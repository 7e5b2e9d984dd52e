#!/usr/bin/env python3
"""Four nodes were given up before the upgrade. One of their drives comes back with the last copies, and one flipped bit in its
`map`. It is refused.

Removing `grid/` stands for a drive of 0.2.0, which has none. CONTROL=1 leaves the bit as it was.
"""
import glob
import shutil
import subprocess

from grid import CONTROL, cannot, flip, os, say, small, until, verdict

grid = small(spare=4)
grid.put("backup", os.urandom(4 << 20)) or cannot(grid.error)
grid.restart()
away, disk = grid.nodes[:4], grid.disk("node-01")
until(lambda: not glob.glob(f"{disk}/journal/*"), 30) or cannot("the journal is not flushed")
grid.kill(*away)
for node in away:
    grid.must("node", "forget", node, "--accept-data-loss")
grid.must("local", "add", 4, "--dir", grid.dir, limit=60)
until(lambda: grid.status().get("writable"), 60) or cannot("the grid takes no writes")
shutil.rmtree(f"{disk}/grid", ignore_errors=True)
if not CONTROL:
    flip(f"{disk}/map", 100)
subprocess.Popen(["gridvault", "node", "run", f"{grid.dir}/config/node-01.toml"], stderr=open(f"{grid.dir}/logs/node-01.log", "w"))
is_mended = until(lambda: grid.status().get("health") == "healthy" and not grid.unreadable(), 25)
errors = [line for line in grid.log("node-01").splitlines() if "ERROR" in line]
say(*errors)
verdict(not is_mended, f"{grid.status()['lost_blocks']} blocks are lost")
