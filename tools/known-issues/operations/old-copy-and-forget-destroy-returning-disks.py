#!/usr/bin/env python3
"""All 12 nodes seem lost. One is started on an old copy of its disk, and the other 11 are given up. When those return
undamaged, the grid does not take in the backups that are newer than the copy. Only the recovery tool can read them,
from the folders that the disks set aside."""
import sys, time
sys.dont_write_bytecode = True
from grid import *


def main():
    grid, new = Grid(12, "--slots-per-node 4 --container-size 1MiB --rebuild-after 2s"), [f"n{n}" for n in range(13, 24)]
    many, keys = grid.nodes[:11], [f"late{number}" for number in range(6)]
    grid.must("put", "early", noise("early", 4))
    grid.settle(), time.sleep(2), sh("cp -a n12 copy")
    [grid.must("put", key, noise(key, 2)) for key in keys]
    grid.settle(), grid.kill("c1", *grid.nodes), sh("rm -r n12; mv copy n12")

    grid.start("c1", "n12"), time.sleep(4)
    [grid.must("node", "forget", name, "--accept-data-loss") for name in many]
    [grid.machine(name) for name in new]
    grid.start(*new), time.sleep(15)
    grid.start(*many), time.sleep(15), grid.ask("status", "--wait", "60s")
    lost = [key for key in keys if grid.ask("get", key, f"{key}.out", "--timeout", "10s")[0] != 0]
    return bool(lost), f"{len(lost)} of {len(keys)} newer backups cannot be restored; the grid is {grid.status()['health']}"


run(main)
