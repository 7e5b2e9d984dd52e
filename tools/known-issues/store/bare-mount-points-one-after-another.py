#!/usr/bin/env python3
"""Four nodes, with no line in /etc/fstab, start one after another on folders that somebody has made in their bare mount
points, and the grid repairs each in between. Then all four drives are mounted at once. The grid must recover.
Each bare mount point still looks mounted, as it does through a container's bind mount."""
import sys; sys.dont_write_bytecode = True
from grid import *

grid = Grid(nodes=12)
grid.store(3, 2)
late = grid.nodes[:4]
for node in late:
    grid.kill(node)
    time.sleep(1)
    sh("mount", "-t", "tmpfs", "-o", "size=128m,mode=755", "none", grid.mount_point(node))
    os.mkdir(grid.disk(node))  # The bare mount point.
    grid.must("local", "start", "--dir", grid.dir, node)
    grid.must("status", "--wait", "60s")
grid.kill(*late)
time.sleep(1)
for node in late:
    sh("umount", grid.mount_point(node))
grid.must("local", "start", "--dir", grid.dir, *late)
until(lambda: grid.status().get("health") == "healthy", 20)
bad = grid.unreadable()
verdict(bad, f"with every drive back and intact, {len(bad)} of 3 backups cannot be restored")
