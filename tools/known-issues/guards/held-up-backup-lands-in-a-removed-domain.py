#!/usr/bin/env python3
"""The last request of an administrator's backup is held up between its gateway and its leader, while `domain rm` runs and
exits 0. The backup then lands in the removed domain. CONTROL=1 holds the request up only until before the removal. Needs
nftables.
"""
import subprocess
import time

from grid import CONTROL, cannot, cut, heal, small, verdict

grid, slow, other = small(), "node-11", "node-12"
grid.mark(4001, slow)
grid.must("status", "--wait", "60s")
grid.token("tenant", "--role", "append", "--domain", "acme")
# A client learns of the other gateways, and would turn to them.
cut([(4003, grid.setting(node, "gateway_listen")) for node in grid.nodes if node != slow], "reject with tcp reset")
# The long key sets the root's request apart from all smaller ones, which pass.
put = grid.command(*grid.through(slow, grid.config), "put", "k" * 1000, "--domain", "acme", "--timeout", "20s")
backup = subprocess.Popen(**put, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, group=4003)
backup.stdin.write(b"data")
backup.stdin.flush()
time.sleep(2)
cut([(4001, grid.setting(node, "peer_listen")) for node in grid.nodes if node != slow], "meta length > 1000 drop")
backup.stdin.close()
time.sleep(0.5)
backup.poll() is None or cannot("the backup was not held up")
if CONTROL:
    heal()
    backup.wait()
grid.must(*grid.through(other, grid.config), "domain", "rm", "acme")
heal()
backup.wait()
time.sleep(3)
left = grid.status()["logical_bytes"]
verdict(left, f"backups of {left} bytes are left, and the held-up one exited {backup.returncode}")
