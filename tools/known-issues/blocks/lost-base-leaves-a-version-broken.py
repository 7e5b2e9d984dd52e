#!/usr/bin/env python3
"""One leaf of the first night is lost, after that version has been deleted. All later versions are deltas of it.

Their own data makes them restore again, but they still count as broken. CONTROL=1 backs up with --whole.
"""
import os

from grid import CONTROL, TOP, cannot, say, small, verdict

grid, whole = small(), ["--whole"] * CONTROL
data, nights = bytearray(os.urandom(16 << 20)), {}
for night in range(1, 5):
    # The first half changes a little each night.
    for at in range(night * 1000, 8 << 20, 30_000):
        data[at] ^= 0xFF
    nights[night] = f"{TOP}/night-{night}"
    open(nights[night], "wb").write(data)
    grid.show("put", "db", nights[night], *whole).returncode and cannot("no backup")
    night == 1 and grid.restart()
grid.must("rm", "db", "--version", 1)
del nights[1]
first = grid.containers()[0]
for eighth in range(1, 8):
    grid.rot(first, grid.size(first) * eighth // 8)
grid.show("verify")
for night, path in nights.items():
    grid.show("put", "db", path, "--base-version", night)
grid.put("db", bytes(data), *whole) or cannot(grid.error)
say("a new backup is", "broken" if grid.unreadable() else "whole")
verdict(grid.run("verify", "db", "--version", 4).returncode, "verify of a version whose own data was stored again")
