#!/usr/bin/env python3
"""While a backup is open, two nodes die for good, and one of its blocks rots on two others. A scrub records the loss. The
backup neither sends the block again nor is told of the loss, and waits out its timeout. CONTROL=1 gives the two nodes up.
"""
import glob
import os
import subprocess
import time

from grid import CONTROL, cannot, flip, say, small, verdict

grid = small("--container-size", "4MiB", nodes=14)
backup = subprocess.Popen(**grid.command("put", "db", "--timeout", "30s"), stdin=subprocess.PIPE)
backup.stdin.write(os.urandom(100 << 20))
backup.stdin.flush()
time.sleep(3)
# A supernode that has a second container has closed its first.
chain = (glob.glob(f"{grid.dir}/data/*/disk-1/chains/*/container-*-1.0") or cannot("the backup has stored too little"))[0].split("/")[-2]
files = [glob.glob(f"{grid.dir}/data/*/disk-1/chains/{chain}/container-*-0.{slot}")[0] for slot in range(1, 5)]
dead = [path.split("/")[-5] for path in files[:2]]
grid.kill(*dead)
for path in files[2:]:
    flip(path, 100_000)
time.sleep(5)
grid.show("verify", "--timeout", "15s", limit=30)
for node in dead * CONTROL:
    grid.must("node", "forget", node, "--accept-data-loss")
say(grid.summary())
began = time.time()
backup.stdin.close()
code = backup.wait(100)
code != 0 or cannot("the backup met no loss")
verdict(code == 75, f"the backup exited {code} after {time.time() - began:.0f} s")
