#!/usr/bin/env python3
"""A small file is deleted, and its directory is backed up again. The only version that had it is deleted, and `gc --erase`
exits 0. Its bytes are still on the disks, in a block that it shared. CONTROL=1 backs up with --read-all.
"""
import os
import time

from grid import CONTROL, TOP, cannot, small, verdict

grid, tree = small(), f"{TOP}/tree"
os.mkdir(tree)
contents = [os.urandom(2000) for _ in range(500)]
for n, content in enumerate(contents):
    open(f"{tree}/{n:03}", "wb").write(content)
# A backup reads a file again if it had changed just before the last one.
time.sleep(3)
grid.must("backup", "tree", tree)
deleted = range(50, 500, 100)
secrets = [contents[n][1000:1032] for n in deleted]
grid.on_disks(secrets) or cannot("the bytes cannot be seen on the disks")
for n in deleted:
    os.remove(f"{tree}/{n:03}")
grid.must("backup", "tree", tree, *["--read-all"] * CONTROL)
grid.must("rm", "tree", "--version", 1)
grid.must("gc", "--erase")
left = grid.on_disks(secrets)
verdict(left, f"{len(left)} of {len(secrets)} deleted files are still on the disks")
