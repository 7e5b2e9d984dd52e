#!/usr/bin/env python3
"""Wrong: `verify` finds rot in older files of a node whose file system another program has filled, so it cannot be mended yet. The
status rightly says "degraded" and a margin of 2. The operator stops the node, frees the space and starts it. Once its newest 128 MiB
are verified, the status says "healthy" and a margin of 3, though the rot is still there. Three other nodes fail, and backups cannot be
restored. That lasts until the background scrub comes to those files again; a small budget stands in here for a disk of terabytes.
Right: "Rot counts once a read or a scrub has found it" (operations.md). CONTROL=1 frees the space without the restart.
It needs 2.5 GB of memory for its files."""
import os

if "GRIDVAULT_BIN" in os.environ:
    os.environ["PATH"] = os.path.dirname(os.path.abspath(os.environ["GRIDVAULT_BIN"])) + ":" + os.environ["PATH"]
import glob
import signal
import subprocess
import threading
import time

from grid import CONTROL, Grid, cannot, say, sh, until, verdict


class OwnFileSystems(Grid):
    def new_disk(self, folder):
        os.makedirs(folder)
        sh(f"mount -t tmpfs -o size=400m none {folder}")
        return super().new_disk(folder + "/g")


def keep_full():
    while not is_cleaned.is_set():
        subprocess.run(f"cat /dev/zero >>disks/{victim}-0/other 2>/dev/null", shell=True)
        time.sleep(0.05)


def look():
    status = grid.status()
    return status.get("health"), status.get("margin", {}).get("nodes", 0)


grid = OwnFileSystems("--slots-per-node=1 --container-size 16MiB", nodes=12)
grid.store(16, 32 << 20, "old")
old = list(grid.sums)
files = {node: glob.glob(f"disks/{node}-0/g/chains/*/container-*") for node in grid.nodes}
grid.store(40, 32 << 20, "new")
grid.settle()
leader = grid.status()["supernodes"][0]["leader"]
victim, *others = [node for node in grid.nodes if node != leader]
time.sleep(2)
is_cleaned = threading.Event()
filler = threading.Thread(target=keep_full, daemon=True)
filler.start()
time.sleep(4)
files = sorted(filter(os.path.exists, files[victim]), key=lambda it: int(it.rsplit("-", 1)[1].split(".")[0]))
rotten = files[:-2:5] or cannot("the old files are gone")
# The disk can mend some files out of its ballast, until the other program has taken that too.
for _ in range(6):
    for path in rotten:
        with open(path, "r+b") as file:
            file.seek(os.path.getsize(path) // 2)
            file.write(os.urandom(4096))
    if grid.run("verify", "--timeout", "5s", limit=30).returncode and until(lambda: look() == ("degraded", 2), 10):
        break
else:
    cannot(f"the rot was not found, or was mended: {look()}")
say("after verify:", look(), len(rotten), "containers have rotted")
grid.must("budget", "4MiB")
if not CONTROL:
    grid.signal(signal.SIGTERM, victim)
    grid.process[victim].wait()
is_cleaned.set()
filler.join()
os.remove(f"disks/{victim}-0/other")
if not CONTROL:
    grid.start(victim)
until(lambda: look()[1] == 3, 120, 0.1) or cannot(f"the margin did not come back: {look()}")
health, margin = look()
grid.kill(*others[:margin])
lost = grid.unreadable(timeout="5s", keys=old)
verdict(lost, f"the status said {health} with a margin of {margin}; after {margin} failures {len(lost)} backups do not restore {grid.error if lost else ''}")
