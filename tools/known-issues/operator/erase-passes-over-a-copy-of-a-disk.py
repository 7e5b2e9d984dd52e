#!/usr/bin/env python3
"""A drive is copied, as docs/recovery.md advises for one that fails, and the original is kept in another node, where the grid
can take from it. That node does not use it, and deletes nothing on it. The status counts it as a working disk, and names
nothing. `gc --erase` exits 0 with "Erased all bytes that no version shows", while that disk has the deleted bytes.

Right: it "exits 1 if any may be left", and names the folder. Or it erases that disk too.
CONTROL=1 puts the original into no node, and destroys it.
"""
import os
import shutil

from grid import CONTROL, Grid, cannot, say, sh, verdict

grid = Grid("--slots-per-node 2")
MARK = "TheLedgerOfAFormerTenant"
def hits():
    return sh(f"grep -rlaF {MARK} disks || true").split()
grid.store(2, 1 << 20)
grid.put("ledger", b"".join(os.urandom(100) + MARK.encode() for _ in range(200_000))) or cannot(grid.error)
grid.must("gc")
first = (hits() or cannot("no disk has the plain bytes"))[0].split("/")[1].split("-")[0]
other = next(node for node in grid.nodes if node != first)

grid.stop(first)
os.rename(f"disks/{first}-0", "disks/original")
shutil.copytree("disks/original", f"disks/{first}-0")
grid.start(first)
grid.settle()
if CONTROL:
    shutil.rmtree("disks/original")
else:
    grid.stop(other)
    grid.disks[other].append("disks/original")
    grid.start(other)
    grid.run("status", "--wait", "30s")

grid.must("rm", "ledger")
done = grid.show("gc", "--erase", "--timeout", "60s")
say(next(line for line in grid.run("status").stdout.decode().splitlines() if line.startswith(other + " ")))
verdict(done.returncode == 0 and hits(), f"exit {done.returncode}, and the deleted bytes are in {hits()}")
