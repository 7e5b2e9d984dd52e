#!/usr/bin/env python3
"""A drive takes writes, but fails every read. While only new, small backups come in, nothing reads it, and 15 s later the
status still says that three nodes may be lost. CONTROL=1 scrubs.
"""
import os
import time

from grid import CONTROL, DiskErrors, cannot, say, small, verdict

errors, grid = DiskErrors(), small()
grid.put("db", os.urandom(4 << 20)) or cannot(grid.error)
container = max(grid.containers(), key=grid.size)
errors.fail([grid.disk(grid.holder(container, 11)) + "/*"])
if CONTROL:
    grid.run("verify", "--timeout", "5s", limit=10)
end = time.time() + 15
while time.time() < end:
    grid.run("put", f"small-{time.time_ns()}", "--timeout", "5s", input=os.urandom(1000))
    time.sleep(0.2)
say(grid.summary())
margin = grid.status()["margin"]["nodes"]
if margin == 3:
    grid.kill(*[grid.holder(container, slot) for slot in (1, 2, 3)])
    say("without three nodes, these are unreadable:", grid.unreadable())
verdict(margin == 3, f"the margin is {margin}")
