#!/usr/bin/env python3
"""A gateway is cut off from the coordinator, and from the gateway that takes `domain set --require-secret`. After that command
has exited 0, a plain backup through it is refused, but its data is on the disks. The gateway soon has the rule from other
nodes, so several domains are tried. CONTROL=1 cuts no link. Needs nftables.
"""
import os
import re
import subprocess
import time

from grid import CONTROL, cannot, last_line, say, small, verdict

grid, cut_off, other = small(), "node-11", "node-12"
# All processes share one address, so the firewall tells them apart by their groups.
for group, names in (4001, [cut_off]), (4002, [other, *grid.coordinators()]):
    subprocess.run(["gridvault", "local", "restart", "--dir", grid.dir, *names], group=group, check=True)
barred = [(4001, grid.setting(cut_off, "coordinators")[0]), (4002, grid.setting(cut_off, "peer_listen"))]
rules = "".join(f"meta skgid {group} tcp dport {to.split(':')[1]} reject with tcp reset; " for group, to in barred)


def through(node, config):
    only = f'gateways = ["{grid.setting(node, "gateway_listen")}"]'
    text, count = re.subn(r"gateways = \[.*?\]", only, open(config).read(), flags=re.DOTALL)
    count or cannot(f"{config} names no gateways")
    open(f"{config}.{node}", "w").write(text)
    return ["--config", f"{config}.{node}"]


for domain in "abcdefghijklmnopqrst":
    _, tenant = grid.token(domain, "--role", "append", "--domain", domain)
    data = os.urandom(4 << 20)
    grid.must("status", "--wait", "60s")
    time.sleep(2)
    if not CONTROL:
        subprocess.run(["nft", f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"], check=True)
    grid.must(*through(other, grid.config), "domain", "set", domain, "--require-secret")
    backup = grid.run(*through(cut_off, tenant), "put", "db", "--timeout", "10s", input=data)
    say("exit", backup.returncode, last_line(backup))
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    if plain := grid.on_disks([data[at:at + 32] for at in range(0, len(data), 256 << 10)]):
        break
verdict(plain, f"{len(plain)} of 16 samples of the plain text are on the disks")
