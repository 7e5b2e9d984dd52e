#!/usr/bin/env python3
"""A grid of 14 nodes is full. Three die, are given up, and are replaced. Repair lacks room, so six more are added. The
grid should then become healthy, and take a backup. In most runs it waits for `--rebuild-after` first."""
import sys, time
sys.dont_write_bytecode = True
from grid import *


def main():
    names = [f"n{number}" for number in range(1, 24)]
    [sh(f"mkdir {name} && mount -t tmpfs -o size=48m,mode=700 none {name}") for name in names]
    grid, nights = Grid(14, "--slots-per-node 6 --container-size 1MiB --checkpoint-after 64KiB"), iter(range(1000))
    put = lambda mib: grid.ask("put", f"night{next(nights)}", noise("data", mib), "--timeout", "12s")[0]
    [grid.machine(name) for name in names[14:]]
    for mib in 16, 2:
        while put(mib) == 0:
            pass
    grid.kill(*names[:3]), time.sleep(3)
    [grid.must("node", "forget", name) for name in names[:3]]
    for added, wait in (names[14:17], "30s"), (names[17:], "90s"):
        grid.start(*added), time.sleep(3), grid.ask("status", "--wait", wait)
    health, stored = grid.status()["health"], put(2)
    return health != "healthy" or stored != 0, f"90 s after six nodes were added the grid is {health}, and put exited with {stored}"


run(main)
