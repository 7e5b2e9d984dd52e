#!/usr/bin/env python3
"""Three nodes of 15 are down while backups go on. Then the other 12 and the registry seem lost, so the coordinator is started on
an old copy of it, and the 12 are given up. When those return undamaged, `verify` calls backups broken that are whole on them."""
import glob, sys, time
sys.dont_write_bytecode = True
from grid import *

SOME_ARE_BROKEN = 1


def main():
    grid, new = Grid(15, "--slots-per-node 4 --container-size 1MiB --rebuild-after 2s"), [f"n{n}" for n in range(16, 25)]
    many, few = grid.nodes[:12], grid.nodes[12:]
    [grid.must("put", f"early{number}", noise("early", 1)) for number in range(4)]
    grid.settle(), time.sleep(2), grid.kill("c1", *few), sh("cp -a c1 old-registry")
    grid.start("c1"), time.sleep(2), grid.settle("180s")
    grid.must("put", "late", noise("late", 2))
    grid.settle(), grid.kill("c1", *many), sh("rm -r c1; mv old-registry c1")

    grid.start("c1", *few), time.sleep(4)
    [grid.must("node", "forget", name, "--accept-data-loss") for name in many]
    [grid.machine(name) for name in new]
    grid.start(*new), time.sleep(15)
    grid.start(*many), time.sleep(20)
    code, said = grid.ask("verify", "--timeout", "20s", limit=90)
    return code == SOME_ARE_BROKEN, f"{len(glob.glob('n*/set-aside/*'))} disks set files aside; verify exited with {code}: {last(said)}"


run(main)
