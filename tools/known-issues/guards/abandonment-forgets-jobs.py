#!/usr/bin/env python3
"""A supernode has more jobs than the map has room for, since their keys are long. The coordinator dies just after
`supernode abandon`, and starts again. `overdue` has forgotten most of them. CONTROL=1 lets the coordinator live.
"""
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from grid import CONTROL, DiskErrors, cannot, small, until, verdict

errors, grid = DiskErrors(), small(spare=6)


def back_up(number):
    token = grid.token(f"server-{number}", "--role", "append", "--expect-every", "1s")
    for length in range(900, 1000):
        grid.must(*token, "put", "abcdefghijkl"[number] * length, input=b"data")


def count_jobs():
    return len(grid.run("overdue", "--json", "--timeout", "10s").stdout.splitlines())


with ThreadPoolExecutor(4) as pool:
    list(pool.map(back_up, range(8)))
until(lambda: count_jobs() == 800, 20) or cannot(f"{count_jobs()} jobs are overdue")
grid.kill(*grid.nodes[6:])
grid.local("add", 6)
stopped = until(lambda: [it["prefix"] for it in grid.status().get("supernodes", []) if it.get("stopped")], 60) or cannot("none has stopped")
coordinator = grid.pids()[grid.coordinators()[0]]
# With slow disks, the coordinator needs seconds to hand the jobs over.
errors.fail([f"{grid.dir}/data/node-*/journal/*"], after_ms=300, access="s")
until(lambda: b"To abandon it loses" in (it := grid.run("supernode", "abandon", stopped[0])).stdout + it.stderr, 60) or cannot("it cannot be abandoned")
subprocess.Popen(**grid.command("supernode", "abandon", stopped[0], "--accept-data-loss"), stdout=subprocess.DEVNULL)
until(lambda: "abandoning a supernode" in grid.log(grid.coordinators()[0]), 30) or cannot("it was not abandoned")
time.sleep(0.5)
if not CONTROL:
    os.kill(coordinator, signal.SIGKILL)
errors.end()
time.sleep(1)
grid.local("start", *grid.coordinators())
until(lambda: grid.status().get("writable"), 40) or cannot("the supernode has not begun again")
until(lambda: count_jobs() == 800, 20)
verdict(count_jobs() < 800, f"{count_jobs()} of 800 jobs are still overdue")
