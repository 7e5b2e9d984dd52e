"""One machine's nodes, and the coordinator if it has that. They outlive the step that starts them."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from ..grid import LocalGrid
from .layout import Layout, Node

# The defaults for a node, which `night` has for each disk.
SLOTS_A_DISK = 12
BUDGET_MIB_A_DISK = 200


class Daemons(LocalGrid):
    """The commands of a `LocalGrid` reach the whole grid, and `pids` and `send` only what runs here."""

    def __init__(self, folder: Path, layout: Layout, me: str, credentials: Path, logs: Path) -> None:
        super().__init__(folder)
        self.layout, self.me, self.credentials, self.logs = layout, me, credentials, logs
        self.nodes = [it for it in layout.all_nodes() if it.machine == me]
        self.config, self.address = folder / "client.toml", f"{layout.coordinator}:{layout.port}"
        (folder / "run").mkdir(parents=True)

    def spawn(self, name: str, command: list[str], cwd: Path | None = None) -> subprocess.Popen[bytes]:
        with (self.logs / f"{name}.log").open("ab") as log:
            quiet = subprocess.DEVNULL
            process = subprocess.Popen(
                command, env=self.env, cwd=cwd, stdin=quiet, stdout=log, stderr=log, start_new_session=True
            )
        self.remember(name, process.pid)
        return process

    def remember(self, name: str, pid: int) -> None:
        (self.folder / "run" / name).write_text(f"{pid} {birth(pid)}")

    def pids(self, *roles: str) -> dict[str, int]:
        """Of the processes that still run, and whose names begin with one of these."""
        pids = {}
        for path in (self.folder / "run").iterdir():
            pid, _, born = path.read_text().partition(" ")
            if path.name.startswith(roles or "") and pid and birth(int(pid)) == born:
                pids[path.name] = int(pid)
        return pids

    def start(self, *settings: object) -> None:
        if self.me == self.layout.coordinator:
            slots, budget = (it * self.layout.disks_a_node for it in (SLOTS_A_DISK, BUDGET_MIB_A_DISK))
            flags = ["--listen", self.address, "--folder", self.folder / "registry", "--form-at", self.layout.nodes]
            flags += ["--slots-per-node", slots, "--budget", f"{budget}MiB"]
            self.run_daemon("coordinator", "coordinator", *flags, *settings)
        self.start_nodes(joins_later=False)

    def start_nodes(self, joins_later: bool) -> None:
        for node in (it for it in self.nodes if it.joins_later == joins_later):
            disks = [self.folder / "data" / node.name / f"disk-{at + 1}" for at in range(self.layout.disks_a_node)]
            self.run("disk", "init", "--force", *disks)
            flags: list[object] = [word for disk in disks for word in ("--disk", disk)]
            flags += ["--capacity", self.layout.disk_bytes * len(disks), "--coordinator", self.address]
            flags += ["--peer-listen", f"{self.me}:{node.port}", "--gateway-listen", gateway_of(node)]
            flags += ["--monitor-listen", f"127.0.0.1:{node.port + 2}", "--host", node.name]
            # As `gridvault local` has it.
            flags += ["--threads", min(8, max(1, (os.cpu_count() or 1) // 2 // len(self.nodes)))]
            self.run_daemon("node", node.name, *flags)

    def run_daemon(self, role: str, name: str, *flags: object) -> None:
        self.spawn(name, self.command(role, "run", "--name", name, "--credentials", self.credentials, *flags))

    def join(self) -> None:
        """Forms the grid unless it exists, and writes an administrator's configuration that names every gateway."""
        draft = self.config.with_suffix(".draft")
        flags = ["--credentials", self.credentials, "--listen", self.address, "--form-at", self.layout.nodes]
        self.run("coordinator", "form", *flags, "--out", draft)
        gateways = json.dumps([gateway_of(it) for it in self.layout.all_nodes() if not it.joins_later])
        draft.write_text(re.sub(r"gateways = \[[^]]*]", f"gateways = {gateways}", draft.read_text()))
        draft.rename(self.config)

    def end(self, how: signal.Signals, *roles: str) -> None:
        for pid in self.pids(*roles).values():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, how)
        while self.pids(*roles):
            time.sleep(0.1)

    def call_times(self) -> dict[str, float]:
        """The gateways' histograms, summed. A node that is dead, frozen or starved is left out."""
        token = re.findall(r'token = "(.*)"', self.config.read_text())[0]
        sums: dict[str, float] = {}
        for node in (it for it in self.nodes if it not in self.layout.bad_nodes()):
            url, headers = f"http://127.0.0.1:{node.port + 2}/metrics", {"Authorization": f"Bearer {token}"}
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with contextlib.suppress(OSError), direct.open(urllib.request.Request(url, None, headers), None, 10) as page:
                for name, value in re.findall(r"^gridvault_gateway_call_seconds_(\S+) (\S+)", page.read().decode(), re.M):
                    sums[name] = sums.get(name, 0) + float(value)
        return sums


def gateway_of(node: Node) -> str:
    return f"{node.machine}:{node.port + 1}"


def process_stat(pid: int) -> list[str]:
    """The fields of its `stat` from the third on, or none if it has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []
    return [] if fields[0] == "Z" else fields


def birth(pid: int) -> str | None:
    """Tells a process from a later one with the same id."""
    return fields[19] if (fields := process_stat(pid)) else None
