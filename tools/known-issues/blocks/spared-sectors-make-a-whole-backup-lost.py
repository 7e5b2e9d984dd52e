#!/usr/bin/env python3
"""Four disks take a second to fail each read of one sector. Then those errors pass. A restore still says that the backup is
not whole, since the disks refuse the sector by themselves. CONTROL=1 has reads fail at once.
"""
import os
import time

from grid import CONTROL, DiskErrors, cannot, last_line, say, small, until, verdict

errors, grid = DiskErrors(), small()
grid.put("db", os.urandom(4 << 20)) or cannot(grid.error)
grid.restart()
grid.must("verify")
container = max(grid.containers(), key=grid.size)
errors.fail([grid.file(container, slot) for slot in range(1, 5)], 102_400, 512, after_ms=0 if CONTROL else 1000)


def is_called_lost():
    restore = grid.run("get", "db", "--timeout", "10s")
    say("exit", restore.returncode, last_line(restore))
    return restore.returncode == 1


until(is_called_lost, 100) or cannot("no restore was told of a loss")
time.sleep(5)
errors.end()
time.sleep(2)
was_lost = is_called_lost()
until(lambda: not grid.unreadable(), 45) or cannot(f"the backup is not whole: {grid.error}")
verdict(was_lost, "after the errors had passed, the backup " + ("was called lost" if was_lost else "restored"))
