#!/usr/bin/env python3
"""No coordinator runs, and a leader dies while a new version of a key is on its way to the peers. A restore of that key exits 75,
though its data is whole. CONTROL=1 makes no new version.
"""
import os
import signal

from grid import CONTROL, cannot, small, verdict

grid = small()
grid.put("other", os.urandom(1 << 20)) and grid.put("db", b"data") or cannot(grid.error)
container = max(grid.containers(), key=grid.size)
leader, slow = grid.holder(container, 0), grid.holder(container, 11)
grid.kill(*grid.coordinators())
grid.kill(slow, how=signal.SIGSTOP)
if not CONTROL:
    grid.put("db", b"data", timeout="5s") and cannot("the new version was acknowledged")
grid.kill(leader)
grid.kill(slow, how=signal.SIGCONT)
grid.unreadable("--last-known", timeout="20s") and cannot(f"the data is not whole: {grid.error}")
refused = grid.unreadable(timeout="20s")
verdict(refused, grid.error if refused else "the backup restores")
