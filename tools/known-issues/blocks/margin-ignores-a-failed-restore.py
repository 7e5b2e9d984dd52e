#!/usr/bin/env python3
"""Three disks have rot in every container, and a fourth in one. Repair is slow. A restore is told that a block is lost, and
the four disks distrust themselves. WAIT seconds later `status` still says that three nodes may be lost.
CONTROL=1 leaves the budget as it is.
"""

import os
import time

from grid import CONTROL, cannot, last_line, say, small, verdict

grid = small(mib=512)
for key in ("read", "other"):
    grid.put(key, os.urandom(50 << 20)) or cannot(grid.error)
    grid.restart()
grid.must("verify")
if not CONTROL:
    grid.must("budget", os.environ.get("BUDGET", "64KiB"))
time.sleep(1)
containers = [it for it in grid.containers() if grid.size(it) > 200_000]
for container in containers:
    grid.rot(container, 100_000, range(4 if container == containers[0] else 3))
restore = grid.run("get", "read", "--timeout", "10s")
say(last_line(restore))
restore.returncode == 1 or cannot("the restore was told of no loss")
time.sleep(int(os.environ.get("WAIT", 5)))
say(grid.summary())
margin = grid.status()["margin"]["nodes"]
if margin:
    grid.kill(grid.file(containers[-1], 11).split("/")[-5])
    say("without one node, these are unreadable:", grid.unreadable())
verdict(margin > 0, f"the margin is {margin}")
