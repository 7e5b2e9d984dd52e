"""Processes that die, freeze or are cut off, and whether clients notice."""

import contextlib
import os
import re
import signal
import statistics
import subprocess
import threading
import time

from ..grid import new_terms
from ..machine import GIB, MB, MIB, note
from ..script import OPTIONS
from .nights import QUIET_SECONDS, Grid, scaled, span
from .status import busiest_leader, is_settled
from .wires import ISOLATED, Wires

CROWD_BYTES = 24 * GIB
# Who is struck, how, and from whom a cut parts them. Every node is the gateway of some clients.
FAULTS = {
    "kill": ("node", signal.SIGKILL, None),
    "freeze": ("node", signal.SIGSTOP, None),
    "cut": ("node", "cut", "all"),
    "mute": ("node", "mute", "all"),
    "deaf": ("node", "deaf", "all"),
    "cut-from-grid": ("node", "cut", "grid"),
    "cut-from-nodes": ("node", "cut", "nodes"),
    "coordinator-kill": ("coordinator", signal.SIGKILL, None),
    "coordinator-freeze": ("coordinator", signal.SIGSTOP, None),
    "coordinator-cut": ("coordinator", "cut", "all"),
    "coordinator-blind": ("coordinator", "cut", "nodes"),
    "both-cut": ("both", "cut", "all"),
}


def failover():
    """A node that leads, or the active coordinator, is killed, frozen or cut off for a while, and brought back."""
    with Grid(16, "--etcd") as grid:
        wires = Wires(grid)
        grid.wait(is_settled)
        began, _ = grid.back_up("--nights", 2)
        yield "undisturbed stall s", grid.stall(grid.back_up_for(3))
        for name, (role, how, others) in FAULTS.items():
            if name not in OPTIONS.faults:
                continue
            if others and ISOLATED not in os.environ:
                note(f"{name} is left out: it takes root, `unshare`, `ip` and `nft`")
                continue
            status = grid.wait(lambda status: is_settled(status) and status["coordinator"])
            node, coordinator = busiest_leader(status), status["coordinator"]
            victims = {"node": {node}, "coordinator": {coordinator}, "both": {node, coordinator}}[role]

            def strike():
                if others:
                    sets = {"all": wires.everybody, "grid": set(wires.ports), "nodes": wires.nodes}
                    out, back = (victims, sets[others] - victims), (sets[others] - victims, victims)
                    wires.cut(*{"mute": [out], "deaf": [back], "cut": [out, back]}[how])
                else:
                    grid.send(how, *victims)
                struck = time.time()
                time.sleep(OPTIONS.seconds)
                back = time.time()
                if others:
                    wires.cut()
                for victim in () if others else victims:
                    wires.restart(victim) if how == signal.SIGKILL else grid.send(signal.SIGCONT, victim)
                return struck, back

            struck, back = grid.back_up_during(strike, OPTIONS.seconds + 2)
            if span(grid.nights[-1])[1] <= back:
                grid.back_up("--nights", 1)
            yield f"{name}: stall s", grid.stall((struck, back)), "<", 3
            yield f"{name}: on return", grid.stall((back, time.time())), "<", 3
        # Never more than one node was away.
        yield "statuses unavailable", sum(it["health"] == "unavailable" for it in grid.statuses(began)), "==", 0
        yield "restored", grid.restore_all()


def saturated():
    """All packets share one narrow link with a long queue, and then a node that leads is frozen for 15 s."""
    if ISOLATED not in os.environ:
        return note("saturated is left out: it takes root, `unshare`, `ip`, `nft` and `tc`")
    with Grid(16, watch_every=1) as grid, contextlib.ExitStack() as undo:
        grid.back_up("--nights", 2)
        victim = busiest_leader(grid.wait(is_settled))
        rate = f"{round(800 * OPTIONS.scale)}mbit"
        subprocess.run(["tc", *f"qdisc add dev lo root tbf rate {rate} burst 256k latency 400ms".split()], check=True)
        undo.callback(subprocess.run, ["tc", *"qdisc delete dev lo root".split()])
        began, ended = grid.back_up_for(15)
        yield "MB/s", grid.rate((began, ended))
        yield "undisturbed stall s", grid.stall((began, ended))
        yield "needless terms", new_terms(grid.wait()), "==", 0

        def strike():
            time.sleep(2)
            with open(grid.folder / "logs/coordinator-1.log") as log:
                log.seek(0, os.SEEK_END)
                grid.send(signal.SIGSTOP, victim)
                struck, found, text = time.time(), None, ""
                while time.time() < struck + 15:
                    text += log.read()
                    found = found or (re.search(f"a node is down.*{victim}", text) and time.time())
                    time.sleep(0.02)
            grid.send(signal.SIGCONT, victim)
            return (struck, time.time()), (found or time.time()) - struck

        window, found = grid.back_up_during(strike, 15)
        yield "found down after s", found
        yield "stall s", grid.stall(window), "<", 3
        yield "statuses unavailable", sum(it["health"] == "unavailable" for it in grid.statuses(began)), "==", 0
        undo.close()
        yield "restored", grid.restore_all()


def straggler():
    """For 20 s a node that leads runs for only 30 ms in every 400, which is too often for it to be found down."""
    with Grid(16) as grid:
        grid.back_up("--nights", 2)
        before = grid.back_up_for(QUIET_SECONDS)
        victim = grid.pids()[busiest_leader(grid.wait())]

        def hobble():
            began = time.time()
            while time.time() < began + 20:
                os.kill(victim, signal.SIGSTOP)
                time.sleep(0.37)
                os.kill(victim, signal.SIGCONT)
                time.sleep(0.03)
            return began, time.time()

        window = grid.back_up_during(hobble, 22)
        yield "rate/undisturbed", grid.rate(window) / grid.rate(before)
        # A night lasts as long as its slowest client, and some clients have the straggler for their gateway.
        medians = [[night["latency_seconds"]["median"] for night, _ in grid.overlaps([it])] for it in (window, before)]
        yield "median backup/undisturbed", statistics.median(medians[0]) / statistics.median(medians[1])
        yield "stall s", grid.stall(window), "<", 3
        yield "new terms", new_terms(grid.wait())
        yield "restored", grid.restore_all()


def crowd():
    """12,000 backups begin at once on 240 nodes, three nights running. A node is killed in the last."""
    with Grid(240, watch_every=2) as grid:

        def nights(*more):
            words = ["night", "--seed", grid.seed, "--clients", 12000, "--size", scaled(CROWD_BYTES)]
            return grid.bench(*words, "--sample", 600, "--memory", "24GiB", *more)

        phases = nights("--nights", 2)
        threading.Timer(4, grid.send, (signal.SIGKILL, busiest_leader(grid.wait()))).start()
        phases |= nights("--from-night", 2, "--nights", 1)
        for name in "night-0", "night-1", "night-2":
            yield f"{name}: MB/s", phases[name]["bytes_per_second"] / MB
            yield f"{name}: grid CPU s/GB", phases[name]["grid"]["cpu_seconds_per_gb"]
            yield f"{name}: longest wait s", phases[name]["longest_stall_seconds"]
        yield "peak MiB a node", phases["night-2"]["grid"]["peak_memory_bytes"] / 239 / MIB
        yield "new terms", new_terms(grid.wait())
        yield "restored", phases["check"]["completed"]
