#!/usr/bin/env python3
"""Three nodes are dead, and a fourth one's drive can only be read. docs/recovery.md says: "Copy its folder to a good drive, and use
that as the disk. Keep the original, from which the grid can take what the copy lacks." The operator adds the copy to that
node's disks. The node refuses to start, and the grid stays unavailable. Only in another node does an original help, and no
page says so.

Right: the node starts on the copy, and offers the original as any read-only drive. Or the page says where to put it, and
this script goes with that.
CONTROL=1 takes the original out.
"""
from grid import CONTROL, Grid, say, sh, until, verdict

grid = Grid("--slots-per-node 2", nodes=12)
grid.store(4, 2 << 20)
grid.kill("n1", "n2", "n3", "n4")
sh("mount --bind disks/n4-0 disks/n4-0 && mount -o remount,bind,ro disks/n4-0 && cp -a disks/n4-0 disks/copy")
grid.disks["n4"] = ["disks/copy"] + ["disks/n4-0"] * (not CONTROL)
grid.start("n4")
has_ended = until(lambda: grid.process["n4"].poll() is not None, 5)
say(grid.log("n4").splitlines()[-1])
lacking = grid.unreadable(timeout="5s")
verdict(has_ended or lacking, f"n4 {'has ended' if has_ended else 'runs'}, and {len(lacking)} of 4 backups do not restore")
