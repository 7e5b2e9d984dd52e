#!/usr/bin/env python3
"""A node is given up, and its drive is kept. After a compaction its successor and three others are lost. The drive mends nothing.

CONTROL=1 leaves the compaction out.
"""
import os
import time

from grid import CONTROL, cannot, say, small, until, verdict

grid = small(spare=5)
grid.must("put", "filler", input=os.urandom(2 << 20))
grid.put("db", os.urandom(8 << 20)) or cannot(grid.error)
grid.kill("node-12")
time.sleep(3)
grid.local("add", 1).returncode and cannot("no node was added")
grid.must("node", "forget", "node-12")
grid.must("status", "--wait", "90s")
if not CONTROL:
    grid.must("rm", "filler")
    grid.must("gc")
    grid.must("status", "--wait", "90s")
dead = ["node-09", "node-10", "node-11", "node-13"]
grid.kill(*dead)
time.sleep(3)
for node in dead:
    grid.must("node", "forget", node, "--accept-data-loss")
grid.local("add", 4).returncode and cannot("no nodes were added")
grid.unreadable() or cannot("nothing is lost")
grid.local("start", "node-12")
mended = until(lambda: not grid.unreadable(), 45)
say(grid.summary())
verdict(not mended, "with the old drive back, the backup " + ("restores" if mended else f"is still broken: {grid.error}"))
