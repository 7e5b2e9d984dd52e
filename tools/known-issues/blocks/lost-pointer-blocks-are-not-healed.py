#!/usr/bin/env python3
"""Six nodes are lost, and their supernodes are abandoned. The same files are then stored again, also with --base-version. Some older
versions stay broken. CONTROL=1 has `--placement exact`, with which the same data gives the same tree.
"""
import json
import os
import time

from grid import CONTROL, TOP, Grid, cannot, verdict

grid, keys = Grid("--placement", "exact" if CONTROL else "grouped", mib=300, spare=6), [f"db-{n}" for n in range(12)]
for key in keys:
    with open(f"{TOP}/{key}", "wb") as file:
        file.write(os.urandom(40 << 20))
    grid.must("put", key, file.name)
grid.kill(*grid.nodes[:6])
grid.local("add", 6)
time.sleep(10)
for prefix in [it["prefix"] for it in grid.status()["supernodes"] if it.get("stopped")] or cannot("no supernode has stopped"):
    grid.must("supernode", "abandon", prefix, "--accept-data-loss")
for node in grid.nodes[:6]:
    grid.run("node", "forget", node, "--accept-data-loss")
left = [json.loads(line)["key"] for line in grid.must("ls", "--json").splitlines()] or cannot("no key is left")
for key in keys:
    grid.must("put", key, f"{TOP}/{key}")
broken = [key for key in left if grid.run("put", key, f"{TOP}/{key}", "--base-version", 1).returncode]
verdict(broken, f"{len(broken)} of {len(left)} versions are not healed by their own data")
