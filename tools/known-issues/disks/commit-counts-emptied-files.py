#!/usr/bin/env python3
"""K5 again. One container is truncated to nothing on four disks, under their nodes. 70 s later, after every routine check,
the margin is 3, and a backup that needs it exits 0 and cannot be restored. CONTROL=1 deletes the files instead.
"""

import os
import time

from grid import CONTROL, cannot, say, small, verdict

grid = small("--container-size", "4MiB")
data = os.urandom(30 << 20)
grid.put("db", data) or cannot(grid.error)
grid.restart()
grid.must("verify")
container = grid.containers()[1]
for path in [grid.file(container, slot) for slot in range(4)]:
    os.remove(path) if CONTROL else os.truncate(path, 0)
time.sleep(70)
say(grid.summary())
failed = grid.put("db", data, timeout="15s") and grid.unreadable()
verdict(failed, grid.error)
