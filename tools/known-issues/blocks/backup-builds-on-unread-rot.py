#!/usr/bin/env python3
"""The fragments of one block rot on four disks, and nothing reads them. A new backup of the same data exits 0, and cannot
be restored. CONTROL=1 scrubs before that backup.
"""
import os

from grid import CONTROL, cannot, small, verdict

grid, data = small(), os.urandom(16 << 20)
grid.put("db", data) or cannot(grid.error)
grid.restart()
container = max(grid.containers(), key=grid.size)
grid.rot(container, grid.size(container) // 2)
if CONTROL:
    grid.show("verify")
grid.put("db", data) or cannot(grid.error)
broken = grid.unreadable()
verdict(broken, "the new backup " + (f"cannot be restored: {grid.error}" if broken else "restores"))
