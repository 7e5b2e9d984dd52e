#!/usr/bin/env python3
"""While no coordinator runs, a domain with a quota of 8 MiB stores 100 MiB. CONTROL=1 leaves the coordinator running."""
import os
import time

from grid import CONTROL, say, small, verdict

grid = small()
tenant = grid.token("tenant", "--role", "append", "--domain", "acme")
grid.must("domain", "set", "acme", "--quota", "8MiB")
if not CONTROL:
    grid.kill(*grid.coordinators())
for night in range(5):
    time.sleep(2)
    grid.put(f"night-{night}", os.urandom(20 << 20), *tenant, timeout="10s") or say(grid.error)
verdict(grid.sums, f"{20 * len(grid.sums)} MiB were stored on a quota of 8 MiB")
