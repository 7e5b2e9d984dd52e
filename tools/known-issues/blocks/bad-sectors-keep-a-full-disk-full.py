#!/usr/bin/env python3
"""A full grid has lost a block in each container to bad sectors on four disks. Six nodes are added, and take over slots of
those disks. The four keep all their files, and stay full. CONTROL=1 has flipped bits for bad sectors.
"""
import glob
import os

from grid import CONTROL, DiskErrors, Grid, cannot, flip, say, until, verdict

errors, grid = DiskErrors(), Grid(nodes=12, mib=40, spare=6)
while grid.put(f"key-{len(grid.sums)}", os.urandom(4 << 20), timeout="8s"):
    pass
"full" in grid.error or cannot(grid.error)
damaged = grid.nodes[:4]


def files(node):
    return glob.glob(f"{grid.disk(node)}/chains/*/container-*")


def used(node):
    space = os.statvfs(grid.folder(node))
    return space.f_blocks - space.f_bfree


grid.local("down")
if CONTROL:
    for path in (path for node in damaged for path in files(node) if os.path.getsize(path) > 5120):
        flip(path, 5120)
else:
    errors.fail([f"{grid.disk(node)}/chains/*/container-*" for node in damaged], 5120, 512)
grid.run("local", "up", "--dir", grid.dir, limit=10)
grid.run("verify", "--timeout", "20s", limit=30)
grid.status()["lost_blocks"] or cannot("no block is lost")
before = {node: used(node) for node in grid.nodes}
grid.local("add", 6)


def kept():
    return {node: 100 * used(node) // before[node] for node in grid.nodes}


until(lambda: all(kept()[node] < 90 for node in damaged), 70)
say("percent kept:", kept(), grid.summary())
any(share < 90 for share in kept().values()) or cannot("nothing has moved")
still_full = [node for node in damaged if kept()[node] >= 90]
verdict(still_full, f"{len(still_full)} of the four disks have not freed a tenth of their room")
