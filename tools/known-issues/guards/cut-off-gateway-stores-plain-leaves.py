#!/usr/bin/env python3
"""A gateway is cut off from the coordinator, and from the gateway that takes `domain set --require-secret`. After that command
has exited 0, a plain backup through it is refused, but its data is on the disks. The gateway soon has the rule from other
nodes, so several domains are tried. CONTROL=1 cuts no link. Needs nftables.
"""
import os
import time

from grid import CONTROL, cut, heal, last_line, say, small, verdict

grid, cut_off, other = small(), "node-11", "node-12"
grid.mark(4001, cut_off)
grid.mark(4002, other, *grid.coordinators())
links = [(4001, grid.setting(cut_off, "coordinators")[0]), (4002, grid.setting(cut_off, "peer_listen"))]
for domain in "abcdefghijklmnopqrst":
    _, tenant = grid.token(domain, "--role", "append", "--domain", domain)
    data = os.urandom(4 << 20)
    grid.must("status", "--wait", "60s")
    time.sleep(2)
    if not CONTROL:
        cut(links, "reject with tcp reset")
    grid.must(*grid.through(other, grid.config), "domain", "set", domain, "--require-secret")
    backup = grid.run(*grid.through(cut_off, tenant), "put", "db", "--timeout", "10s", input=data)
    say("exit", backup.returncode, last_line(backup))
    heal()
    if plain := grid.on_disks([data[at:at + 32] for at in range(0, len(data), 256 << 10)]):
        break
verdict(plain, f"{len(plain)} of 16 samples of the plain text are on the disks")
