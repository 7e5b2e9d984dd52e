#!/usr/bin/env python3
"""All 12 nodes and the registry seem lost. The coordinator and one node are started on old copies, the other 11 are given up,
and a backup is made. When those return, they refuse the coordinator and go on by their own map. So they set nothing aside, and
their gateways say that the new backup does not exist."""
import glob, sys, time
sys.dont_write_bytecode = True
from grid import *

NO_SUCH_BACKUP = 3


def main():
    grid, new = Grid(12, "--slots-per-node 4 --container-size 1MiB --rebuild-after 2s"), [f"n{n}" for n in range(13, 24)]
    many = grid.nodes[:11]
    grid.must("put", "early", noise("early", 4))
    grid.settle(), time.sleep(2), sh("cp -a n12 old-disk; cp -a c1 old-registry")
    grid.kill("c1"), grid.start("c1"), time.sleep(4)
    grid.must("put", "late", noise("late", 4))
    grid.settle(), grid.kill("c1", *grid.nodes), sh("rm -r n12 c1; mv old-disk n12; mv old-registry c1")

    grid.start("c1", "n12"), time.sleep(5)
    [grid.must("node", "forget", name, "--accept-data-loss") for name in many]
    [grid.machine(name) for name in new]
    grid.start(*new), time.sleep(12)
    grid.must("put", "new", noise("new", 4))
    grid.start(*many), time.sleep(15)
    codes = [grid.ask("get", "new", "new.out", "--timeout", "3s")[0] for _ in range(5)]
    denials, folders = codes.count(NO_SUCH_BACKUP), glob.glob("n*/set-aside/*")
    return denials > 0, f"{denials} of {len(codes)} restores were told that there is no such backup; {len(folders)} disks set files aside"


run(main)
