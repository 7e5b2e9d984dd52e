#!/usr/bin/env python3
"""Some records are wiped from a database, whose backup of tonight is still running. The operator removes last night's, the only
version, and runs `gc --erase`. That exits 0 with "Erased all bytes that no version shows", and no version exists. But all the
wiped records are still on the disks: the running backup holds them as the bases of its deltas. Its version then keeps them.

Right: it "exits 1 if any may be left", and names the running backup. Or the records are gone.
CONTROL=1 runs no backup meanwhile.
"""
import glob
import os
import subprocess
import time

from grid import CONTROL, NEW, Grid, cannot, until, verdict, write

grid = Grid("--slots-per-node 2")
RECORDS = [os.urandom(16) for _ in range(20)]


def left():
    files = [open(path, "rb").read() for path in glob.glob("disks/*/chains/*/container-*")]
    return sum(any(record in file for file in files) for record in RECORDS)


data = bytearray(os.urandom(32 << 20))
for place, record in enumerate(RECORDS):
    data[place << 20 : (place << 20) + 16] = record
grid.must("put", "db", write("last-night", data))
for place in range(len(RECORDS)):
    data[place << 20 : (place << 20) + 16] = bytes(16)
write("tonight", data)

if not CONTROL:
    dump = f"head -c 24M tonight; touch begun; until [ -e go ]; do sleep 0.2; done; tail -c +{(24 << 20) + 1} tonight"
    backup = subprocess.Popen([NEW, "put", "db", "--", "sh", "-c", dump])
    until(lambda: os.path.exists("begun"), 30) or cannot("the backup did not begin")
    time.sleep(2)
left() or cannot("no disk has the plain records")

grid.must("rm", "db")
done = grid.show("gc", "--erase", "--timeout", "60s", limit=200)
count = left()
grid.show("ls", "--versions")
if not CONTROL:
    write("go", b"")
    backup.wait()
verdict(done.returncode == 0 and count, f"exit {done.returncode}, and {count} of {len(RECORDS)} wiped records are on the disks")
