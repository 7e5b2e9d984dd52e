#!/usr/bin/env python3
"""A restore fails on rot while no coordinator runs, and no disk can be written. Then all nodes restart. The next backup
builds on the lost block, exits 0, and cannot be restored. CONTROL=1 leaves the disks writable.
"""
import os
import subprocess
import time

from grid import CONTROL, DiskErrors, cannot, small, verdict


def leave_inodes(free):
    for folder in map(grid.folder, grid.nodes):
        now = os.statvfs(folder)
        subprocess.run(["mount", "-o", f"remount,nr_inodes={now.f_files - now.f_ffree + free}", folder], check=True)


errors, grid, data = DiskErrors(), small("--container-size", "4MiB"), os.urandom(64 << 20)
grid.put("db", data) or cannot(grid.error)
grid.restart()
grid.must("verify")
# A node that restarts checks its files by itself. On a real disk that takes hours.
grid.must("budget", "1KiB")
time.sleep(2)
container = grid.containers()[len(grid.containers()) // 2]
grid.kill(*grid.coordinators())
grid.rot(container, grid.size(container) // 2)
if not CONTROL:
    leave_inodes(0)
    errors.fail([f"{grid.dir}/data/node-*"], access="w")
grid.unreadable() or cannot("the restore met no rot")
grid.kill(*grid.nodes)
if not CONTROL:
    leave_inodes(100_000)
    errors.end()
grid.run("local", "up", "--dir", grid.dir, limit=20)
grid.put("db", data) or cannot(grid.error)
broken = grid.unreadable()
verdict(broken, "the backup after the failed read " + (f"cannot be restored: {grid.error}" if broken else "restores"))
