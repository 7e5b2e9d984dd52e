#!/usr/bin/env python3
"""Three nodes of 15 are down while backups go on, and supernodes split. The registry is rebuilt by force from the three, and
the other 12 are given up. When those return, they keep the chains of the children that the stale map lacks, and the grid does
not settle. With the argument `control` nothing splits, and it does."""
import glob, os, sys, time
sys.dont_write_bytecode = True
from grid import *


def main():
    splits = "" if "control" in sys.argv else "--split-at 8MiB"
    grid = Grid(15, f"--slots-per-node 4 --container-size 1MiB --rebuild-after 2s {splits}")
    many, few, new = grid.nodes[:12], grid.nodes[12:], [f"n{n}" for n in range(16, 25)]
    grid.must("put", "early", noise("early", 4))
    grid.kill(*few), time.sleep(1), grid.settle("180s")
    [grid.must("put", f"late{number}", noise("late", 16)) for number in range(3)]
    grid.settle(), grid.kill("c1", *many), sh("rm -r c1")

    grid.start(*few), time.sleep(4)
    grid.must("coordinator", "rebuild", "--force", "--credentials", "credentials", "--folder", "c1",
              "--node", grid.addresses(few[:1], 7411), on="c1")
    grid.start("c1"), time.sleep(4)
    [grid.must("node", "forget", name, "--accept-data-loss") for name in many]
    [grid.machine(name) for name in new]
    grid.start(*new), time.sleep(15)
    grid.start(*many), time.sleep(10)
    is_settled = grid.ask("status", "--wait", "45s")[0] == 0
    status, chains = grid.status(), {os.path.basename(chain) for chain in glob.glob("n*/chains/*")}
    return not is_settled, (f"the grid is {status['health']} and {'' if is_settled else 'not '}settled; "
                            f"its disks have {len(chains)} chains for {len(status['supernodes'])} supernodes")


run(main)
