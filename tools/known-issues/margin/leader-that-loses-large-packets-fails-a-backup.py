#!/usr/bin/env python3
"""Wrong: on a network with jumbo frames, the switch port of one of 15 nodes drops full-size packets. A backup whose first bundle
belongs to a supernode that this node leads never gets it there. No batch begins, so nothing is found stuck: the leader stays,
the client tries no other home, and the backup fails while the status says `healthy`.
Right: the leader makes way, or the backup goes round it. CONTROL=1 gives the fault to another peer of that supernode."""
import os
import shutil
import time

from grid import CONTROL, Grid, cannot, say, verdict

grid = Grid("--slots-per-node 1", nodes=15, mtu=9000)
data = os.urandom(1 << 20)
# A trial shows where this data goes.
grid.put("trial", data) or cannot(grid.error)
home = max(grid.status()["supernodes"], key=lambda it: it["compressed_bytes"])
grid.must("rm", "trial")
grid.must("gc")
shutil.rmtree("cache", ignore_errors=True)
grid.settle()
leaders = {it["leader"] for it in grid.status()["supernodes"]}
victim = next(peer for peer in home["peers"] if peer not in leaders) if CONTROL else home["leader"]
rest = [name for name in grid.ip if name != victim]
grid.cut([victim], rest, "meta length gt 8950")
grid.cut(rest, [victim], "meta length gt 8950")
began = time.time()
is_taken = grid.put("backup", data, timeout="90s")
say(grid.summary())
verdict(not is_taken, f"after {time.time() - began:.0f} s the backup is " + ("taken" if is_taken else f"given up: {grid.error}"))
