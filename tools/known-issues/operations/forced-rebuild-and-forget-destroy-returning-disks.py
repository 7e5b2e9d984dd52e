#!/usr/bin/env python3
"""Three nodes of 15 are down while backups go on. Then the other 12 and the registry seem lost, so the registry is rebuilt
by force from the three, and the 12 are given up. When those return undamaged, the grid does not take their newer
backups in. Only the recovery tool can read them, from the folders that the disks set aside."""
import os, sys, time
sys.dont_write_bytecode = True
from grid import *


def main():
    grid, new = Grid(15, "--slots-per-node 4 --container-size 1MiB --rebuild-after 2s"), [f"n{n}" for n in range(16, 25)]
    many, few, keys = grid.nodes[:12], grid.nodes[12:], [f"late{number}" for number in range(6)]
    grid.must("put", "early", noise("early", 4))
    grid.kill(*few), time.sleep(1), grid.settle("180s")
    [grid.must("put", key, noise(key, 2)) for key in keys]
    grid.settle(), grid.kill("c1", *many), sh("rm -r c1")

    grid.start(*few), time.sleep(3)
    grid.must("coordinator", "rebuild", "--force", "--credentials", "credentials", "--folder", "c1",
              "--node", grid.addresses(few[:1], 7411), on="c1")
    grid.start("c1"), time.sleep(3)
    [grid.must("node", "forget", name, "--accept-data-loss") for name in many]
    [grid.machine(name) for name in new]
    grid.start(*new), time.sleep(15)
    grid.start(*many), time.sleep(20), grid.ask("status", "--wait", "60s")
    lost = [key for key in keys if grid.ask("get", key, f"{key}.out", "--timeout", "10s")[0] != 0]
    return bool(lost), f"{len(lost)} of {len(keys)} newer backups cannot be restored; the grid is {grid.status()['health']}"


run(main)
