#!/usr/bin/env python3
"""A closed container is emptied on four disks under their nodes. A backup that needs it begins at once, exits 0, and cannot
be restored. CONTROL=1 waits 25 s, in which the nodes notice.
"""
import os
import time

from grid import CONTROL, cannot, small, verdict

grid, data = small("--container-size", "4MiB"), os.urandom(24 << 20)
grid.put("db", data) or cannot(grid.error)
grid.restart()
grid.must("verify")
container = grid.containers()[1]
for slot in range(8, 12):
    os.truncate(grid.file(container, slot), 0)
time.sleep(25 * CONTROL)
broken = grid.put("db", data) and grid.unreadable()
verdict(broken, f"the new backup cannot be restored: {grid.error}" if broken else "no backup has built on the container")
