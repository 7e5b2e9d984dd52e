#!/usr/bin/env python3
"""One node of 13 is switched off during the upgrade from 9d180e52, and later boots with its old package. It cannot join, and the
grid counts it as down. But its gateway answers, and refuses a new client's request as malformed. That client does not
try another gateway. So its backup fails with exit 1, which says that a retry is of no use.

Right: "a node that is down needs nothing", and any other gateway serves the backup.
CONTROL=1 leaves the node off.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from grid import CONTROL, NEW, OLD, Grid, cannot, last_line, say, until, verdict, write

os.path.exists(OLD) or cannot("the program of 9d180e52 is missing; set GRIDVAULT_OLD")
grid = Grid(program=OLD)
grid.store(2, 1 << 20)
grid.stop("n1")
grid.stop("c1", *grid.nodes[1:])
grid.program = NEW
grid.start("c1", *grid.nodes[1:])
until(lambda: grid.status().get("writable"), 60) or cannot("the upgraded grid takes no writes")
if not CONTROL:
    grid.start("n1", program=OLD)
    time.sleep(3)
say(grid.summary())

write("etc/motd", b"hello")
RUNS = [("put", f"dump/{n}", "etc/motd") if n % 2 else ("backup", f"etc/{n}", "etc") for n in range(120)]
with ThreadPoolExecutor(4) as pool:
    failed = [done for done in pool.map(lambda words: grid.run(*words, "--timeout", "30s"), RUNS) if done.returncode]
for done in failed[:3]:
    say(f"exit {done.returncode}:", last_line(done)[:160])
verdict(failed, f"{len(failed)} of {len(RUNS)} backups failed")
