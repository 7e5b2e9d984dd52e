#!/usr/bin/env python3
"""A node has a spare from another grid and a new disk, and its own drive is mounted 4 s late. The node writes the spare's
map to the new disk, which from then on is refused as another grid's. CONTROL=1 mounts the drive first.
"""

import subprocess
import time

from grid import CONTROL, Grid, small, until, verdict


def shell(command):
    subprocess.run(command, shell=True, check=True)


other = small(name="other")
other.local("down")
grid = Grid("--disks-per-node", 3, "--slots-per-node", 1)
node = "node-01"
own, spare, new = (f"{grid.folder(node)}/disk-{n}" for n in (1, 2, 3))
grid.kill(node)
shell(f"rm -r {spare} {new} && cp -a {other.disk(node)} {spare} && mv {own} {own}.drive && mkdir {own} {new}")
grid.must("disk", "init", "--force", new)
if CONTROL:
    shell(f"mount --bind {own}.drive {own}")
subprocess.Popen(["gridvault", "node", "run", f"{grid.dir}/config/{node}.toml"], stderr=open(f"{grid.dir}/logs/{node}.log", "a"))
time.sleep(4)
if not CONTROL:
    shell(f"mount --bind {own}.drive {own}")
if not until(lambda: all(it["up"] for it in grid.status()["nodes"]), 20):
    verdict(True, grid.log(node).splitlines()[-1])
refusals = [it["reason"] for one in grid.status()["nodes"] for it in one["failed_folders"] if it["folder"] == new]
verdict(refusals, f"refusals of the new disk: {refusals}")
