#!/usr/bin/env python3
"""A series has 9,000 keys, and is to keep 8,500. With keys of 1,000 bytes, their names take as much room as 100,000 usual ones
do. `expire` deletes nothing. CONTROL=1 keeps 2,000.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from grid import CONTROL, say, small, verdict

grid, count, kept = small(), 9000, 2000 if CONTROL else 8500
with ThreadPoolExecutor(8) as pool:
    # The pause lets no older backup overlap one that is kept.
    for numbers in range(500), range(500, count):
        list(pool.map(lambda n: grid.must("put", f"logs/{n:04}".ljust(1000, "k"), "--", "echo", "data"), numbers))
        time.sleep(4)
done = grid.run("expire", "logs/", "--together", "--keep-last", kept, "--now", limit=60)
say("exit", done.returncode, done.stderr[-200:].decode())
left = len(grid.must("ls", "--json").splitlines())
verdict(left == count, f"{left} keys are left, where {kept} were to be kept")
