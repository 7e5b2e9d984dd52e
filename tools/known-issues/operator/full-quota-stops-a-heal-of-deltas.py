#!/usr/bin/env python3
"""A tenant's second night has a few deltas, as by default. Four disks lose some of its plain leaves, and no base. The domain is at its
quota, at which "reading, deleting and healing go on". But a heal stores every leaf whole, so those that were deltas are new blocks,
and the grid refuses their batch. `put --base-version` exits 77, and the version stays broken.

Right: it sends only the lost blocks, and exits 0. CONTROL=1 makes the second night with --whole.
"""
import os

os.environ["PATH"] = os.path.dirname(os.path.abspath(os.environ["GRIDVAULT_BIN"])) + ":" + os.environ["PATH"]
import glob

from grid import CONTROL, Grid, cannot, verdict, write

grid = Grid("--slots-per-node 1", nodes=12, program=os.environ["GRIDVAULT_BIN"])
grid.must("token", "create", "acme", "--role", "append", "--domain", "acme", "--out", "acme.toml")
TENANT = ["--config", "acme.toml"]
data = bytearray(os.urandom(16 << 20))
grid.must(*TENANT, "put", "db", write("night-1", data))
grid.stop(*grid.nodes)
container = max(glob.glob("disks/*/chains/*/container-*"), key=os.path.getsize).split("/", 2)[2].rsplit(".", 1)[0]
grid.start(*grid.nodes)
grid.settle()
for at in range(1000, 1 << 20, 30_000):
    data[at] ^= 0xFF
grid.must(*TENANT, "put", "db", write("night-2", data), *["--whole"] * CONTROL)
grid.must("domain", "set", "acme", "--quota", "10MiB")
for slot in range(4):
    path = glob.glob(f"disks/*/{container}.{slot}")[0]
    with open(path, "r+b") as file:
        for eighth in range(2, 7):
            file.seek(os.path.getsize(path) * eighth // 8)
            file.write(os.urandom(64))
b"db version 2" in grid.run("verify").stdout or cannot("nothing was lost")
def heal():
    return grid.show(*TENANT, "put", "db", "night-2", "--base-version", 2).returncode
at_quota = heal()
if at_quota:
    grid.must("domain", "set", "acme", "--quota", "none")
    heal()
    grid.run(*TENANT, "get", "db").stdout == data or cannot("the version cannot be healed without a quota either")
verdict(at_quota == 77, f"at its quota, the domain's heal exits {at_quota}")
