#!/usr/bin/env python3
"""Six nodes are lost, and their supernodes are abandoned. Every version that is left is removed, and garbage is collected. The
status stays `unavailable`, for blocks that only orphans need. CONTROL=1 collects with --free-orphans.
"""
import glob
import json
import os
import time
from itertools import combinations

from grid import CONTROL, cannot, say, small, until, verdict

grid = small("--placement", "exact", nodes=14, spare=6)
for n in range(16):
    grid.put(f"db-{n}", os.urandom(4 << 20)) or cannot(grid.error)
chains = [{os.path.basename(os.path.dirname(path)) for path in glob.glob(f"{grid.disk(node)}/chains/*/container-*")} for node in grid.nodes]
held = dict(zip(grid.nodes, chains, strict=True))
# One supernode must lose six disks, and the others must outlast it.
dead = next((six for six in combinations(held, 6) if len(set.intersection(*map(held.get, six))) == 1), None) or cannot("no six nodes fit")
grid.kill(*dead)
grid.local("add", 6)
time.sleep(10)
stopped = [it["prefix"] for it in grid.status()["supernodes"] if it.get("stopped")] or cannot("no supernode has stopped")
for prefix in stopped:
    grid.must("supernode", "abandon", prefix, "--accept-data-loss")
for node in dead:
    grid.must("node", "forget", node, "--accept-data-loss")
for line in grid.must("ls", "--json").splitlines():
    grid.must("rm", json.loads(line)["key"])
grid.must("gc", *["--free-orphans"] * CONTROL)
until(lambda: grid.status()["health"] != "unavailable", 20)
say(grid.summary())
health = grid.status()["health"]
verdict(health == "unavailable", f"with no backup left, the status is {health}")
