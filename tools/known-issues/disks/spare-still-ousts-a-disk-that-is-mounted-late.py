#!/usr/bin/env python3
"""A node has a spare from another grid, and its own drive is mounted 3 s after it starts. It then refuses its own disk as
another grid's, and stays down. CONTROL=1 mounts the drive first.

With POWER_CUT=1 both drives are there, but the node starts 3 s before the coordinator. It exits at once.
"""

import os
import subprocess
import time

from grid import CONTROL, Grid, cannot, small, until, verdict

other = small(name="other")
other.local("down")
grid = Grid("--disks-per-node", 2, "--slots-per-node", 1)
grid.put("db", os.urandom(5 << 20)) or cannot(grid.error)
node = "node-01"
own, spare = grid.disk(node), f"{grid.folder(node)}/disk-2"
grid.kill(node)
subprocess.run(f"rm -r {spare} && cp -a {other.disk(node)} {spare} && mv {own} {own}.drive && mkdir {own}", shell=True, check=True)
mount = ["mount", "--bind", f"{own}.drive", own]
is_cut = bool(os.environ.get("POWER_CUT")) and not CONTROL
if CONTROL or is_cut:
    subprocess.run(mount, check=True)
if is_cut:
    grid.kill("coordinator-1")
subprocess.Popen(["gridvault", "node", "run", f"{grid.dir}/config/{node}.toml"], stderr=open(f"{grid.dir}/logs/{node}.log", "a"))
time.sleep(3)
if is_cut:
    grid.local("start", "coordinator-1")
elif not CONTROL:
    subprocess.run(mount, check=True)
is_up = until(lambda: all(it["up"] for it in grid.status()["nodes"]), 25)
verdict(not is_up, "the node is up" if is_up else grid.log(node).splitlines()[-1])
