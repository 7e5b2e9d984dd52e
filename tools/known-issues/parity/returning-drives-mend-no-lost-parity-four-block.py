#!/usr/bin/env python3
"""An 8+4 block that is recorded as lost is never mended while its container has 9+3 blocks out of reach.

Four nodes are lost and replaced, and the 8+4 data is repaired in place. Later four nodes are given up again, and one
flipped bit on a fifth costs an 8+4 block. All four come back, so it has 11 good fragments. But a short container is never
reexamined. The block stays lost in the log, and no owner gets its fragment.

CONTROL=1 codes all data 8+4, so that no container is short.
"""
import glob
import os
import time

from grid import CONTROL, TOP, Grid, cannot, flip, say, until, verdict

grid = Grid("--slots-per-node", 1, nodes=12, mib=64, spare=8)
other = ["--config", f"{TOP}/other.toml"]
grid.must("token", "create", "other", "--role", "write", "--domain", "other", "--out", other[1])
for domain in ["default"] + ["other"] * CONTROL:
    grid.must("domain", "set", domain, "--parity", 4)
for n in range(40):
    grid.must(*other, "put", f"small-{n}", input=os.urandom(20 << 10))
for n in range(6):
    grid.put(f"large-{n}", os.urandom(1 << 20)) or cannot(grid.error)
grid.must("status", "--wait", "60s")


def replace(nodes):
    grid.kill(*nodes)
    time.sleep(3)
    for node in nodes:
        grid.must("node", "forget", node, "--accept-data-loss")
    grid.local("add", 4).returncode and cannot("no nodes were added")
    time.sleep(10)


replace(grid.nodes[-4:])
for file in glob.glob(f"{grid.disk('node-01')}/chains/*/container*"):
    os.path.getsize(file) > 200_000 and flip(file, 200_000)
second = [f"node-{n}" for n in range(13, 17)]
replace(second)
say("broken by the bit:", grid.unreadable() or cannot("the bit has cost nothing"), grid.summary())
grid.local("start", *second)
time.sleep(5)
verify = ["verify", "--domain", "default", "--timeout", "15s"]
until(lambda: grid.run(*verify).returncode == 0 or time.sleep(3), int(os.environ.get("WAIT", 30)))
say("with the four back, unreadable:", grid.unreadable(), grid.summary())
code = grid.show(*verify).returncode
refused = []
for key, data in [("new data", os.urandom(2 << 20)), ("the same data", grid.must("get", "large-5"))]:
    if not grid.put(key, data, timeout="15s"):
        refused.append(key)
        say("a backup of", key, "fails:", grid.error)
verdict(code or refused, f"verify of the 8+4 domain exits {code}; backups that fail: {refused}")
