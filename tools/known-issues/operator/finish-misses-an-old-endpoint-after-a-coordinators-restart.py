#!/usr/bin/env python3
"""An S3 endpoint has been left at the old release, and `upgrade --finish` rightly names it. The coordinator restarts, and knows no
endpoint for up to 10 s. `--finish` now succeeds. The way back is gone, and the endpoint ends and cannot start again.

Right: `--finish` names the endpoint, or waits or exits 75 until a coordinator has listened for long enough.
CONTROL=1 does not restart the coordinator.
"""
import os
import subprocess

from grid import CONTROL, NEW, Grid, cannot, until, verdict

RELEASED = os.environ.get("GRIDVAULT_RELEASED_BIN") or cannot("GRIDVAULT_RELEASED_BIN must name what scripts/released builds")
grid = Grid(program=RELEASED)
grid.program = NEW
gateways = ",".join(grid.address(node, 7412) for node in grid.nodes[:4])
grid.stop("c1", *grid.nodes)
grid.start("c1", *grid.nodes)
grid.settle()
endpoint = subprocess.Popen([RELEASED, "s3", "run", "--plain", "--credentials", "credentials", "--gateway", gateways], stderr=open("s3.log", "w"))
until(lambda: b"S3 endpoint" in grid.run("upgrade").stdout, 20) or cannot("the endpoint is not listed")
grid.show("upgrade", "--finish").returncode or cannot("the endpoint was not named")

if not CONTROL:
    grid.stop("c1")
    grid.start("c1")
    until(lambda: b"does not answer" not in grid.run("upgrade").stdout, 20, pause=0.1)
done = grid.show("upgrade", "--finish", "--timeout", "60s")
until(lambda: endpoint.poll() is not None, 15 * (done.returncode == 0))
verdict(done.returncode == 0, f"`--finish` exits {done.returncode}, and the endpoint " + ("runs" if endpoint.poll() is None else "has ended"))
