#!/usr/bin/env python3
"""Some bytes of a file are overwritten, and it is backed up again. The only version that had them is deleted, and
`gc --erase` exits 0. They are still on the disks, in the base of a delta. CONTROL=1 backs up with --whole.
"""
import os

from grid import CONTROL, TOP, cannot, small, verdict

grid, path = small(), f"{TOP}/db"
data = bytearray(os.urandom(16 << 20))
places = range(1 << 20, 15 << 20, 1 << 20)
secrets = [bytes(data[at:at + 32]) for at in places]
open(path, "wb").write(data)
grid.must("put", "db", path)
grid.on_disks(secrets) or cannot("the bytes cannot be seen on the disks")
for at in places:
    data[at:at + 32] = bytes(32)
open(path, "wb").write(data)
grid.must("put", "db", path, *["--whole"] * CONTROL)
grid.must("rm", "db", "--version", 1)
grid.must("gc", "--erase")
left = grid.on_disks(secrets)
verdict(left, f"{len(left)} of {len(secrets)} overwritten stretches are still on the disks")
