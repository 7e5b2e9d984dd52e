#!/usr/bin/env python3
"""Five nodes of 12 are given up. Their drives turn up, and are given to a new node. As soon as that is ready, `verify KEY` calls
a backup broken that is whole a moment later. The coordinator is paused meanwhile, so that the moment is not missed."""
import signal, sys, time
sys.dont_write_bytecode = True
from grid import *

IS_BROKEN = 1


def main():
    grid, new = Grid(12, "--slots-per-node 1 --container-size 1MiB"), [f"n{n}" for n in range(13, 18)]
    dead = grid.nodes[2:7]
    grid.must("put", "ledger", noise("ledger", 3))
    grid.settle(), grid.kill(*dead), time.sleep(2)
    [grid.must("node", "forget", name, "--accept-data-loss") for name in dead]
    [grid.machine(name) for name in new + ["n18"]]
    grid.start(*new), time.sleep(15)

    grid.process["c1"].send_signal(signal.SIGSTOP)
    grid.start("n18", flags=" ".join(f"--disk {name}" for name in dead))
    deadline = time.monotonic() + 30
    while "the node is listening" not in open("n18.log").read():
        assert time.monotonic() < deadline, "the new node did not start"
        time.sleep(0.02)
    verify = grid.spawn("verify", "ledger", "--timeout", "20s")
    time.sleep(2)
    grid.process["c1"].send_signal(signal.SIGCONT)
    code, said = finish(verify, 60)
    grid.settle(), grid.must("verify", "ledger")
    return code == IS_BROKEN, f"verify of a whole backup exited with {code}: {last(said)}"


run(main)
