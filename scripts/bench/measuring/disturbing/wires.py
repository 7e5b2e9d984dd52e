"""Cutting the network between the processes of one machine."""

import json
import os
import shutil
import subprocess
import sys

from ..script import OPTIONS

# Set once the script runs in a network namespace of its own, where it may drop packets.
ISOLATED = "GRIDVAULT_DISTURB_ISOLATED"


def isolate():
    """Starts the script again in a network namespace of its own, if that is to be had."""
    if ISOLATED in os.environ:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    elif all(map(shutil.which, ("unshare", "ip", "nft"))):
        if subprocess.run(["unshare", "--net", "nft", "add table ip probe"], capture_output=True).returncode == 0:
            words = ["unshare", "--net", sys.executable, *sys.argv, "--gridvault", OPTIONS.gridvault]
            os.execvpe("unshare", words, os.environ | {ISOLATED: "1"})


class Wires:
    """Drops packets between the processes of a grid, silently.

    They share one address, so each runs in a group of its own, whose number marks the connections that it opens.
    """

    FIRST_GROUP = 40000

    def __init__(self, grid):
        members = json.loads((grid.folder / "grid.json").read_text())["members"]
        self.grid, self.ports = grid, {member["name"]: member["ports"] for member in members}
        ours = [member["name"] for member in members if member["role"] in ("node", "coordinator")]
        self.groups = {name: self.FIRST_GROUP + number for number, name in enumerate(ours)}
        self.marks = self.groups | {"clients": 0}
        self.nodes = {name for name in ours if name.startswith("node")}
        self.everybody = {*self.ports, "clients"}
        if ISOLATED in os.environ:
            marks = ", ".join(f"{group} : {group}" for group in self.groups.values())
            self.install("marks", "output", [f"ct state new ct mark set meta skgid map {{ {marks} }}"])
            for name in ours:
                self.restart(name)

    def restart(self, name):
        self.grid.local("restart", name, group=self.groups[name] if ISOLATED in os.environ else None)

    def install(self, table, hook, rules):
        chain = f"chain packets {{ type filter hook {hook} priority 0; {''.join(rule + ';' for rule in rules)} }};"
        table = f"table ip {table}"
        subprocess.run(["nft", f"add {table}; delete {table}; {table} {{ {chain} }}"], check=True)

    def cut(self, *directions):
        """Each direction is a set of senders and one of receivers. With none, it mends the last cut."""
        rules = []
        for senders, receivers in directions:
            for callers, called, leg in (senders, receivers, "original"), (receivers, senders, "reply"):
                marks = ", ".join(str(self.marks[name]) for name in callers if name in self.marks)
                if ports := ", ".join(str(port) for name in called for port in self.ports.get(name, ())):
                    calls = f"ct mark {{ {marks} }} ip protocol tcp ct original proto-dst {{ {ports} }}"
                    rules.append(f"{calls} ct direction {leg} drop")
        # On arrival, since a sender would be told of a packet that was dropped on its way out.
        self.install("cut", "input", rules)
