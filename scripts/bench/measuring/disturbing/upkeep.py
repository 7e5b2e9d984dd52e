"""Repair and collection, and what they cost the backups that run meanwhile."""

import json
import random
import signal
import statistics
import time

from ..machine import MB
from .nights import BALLAST_BYTES, QUIET_SECONDS, Grid, scaled
from .status import busiest_leader, fragment_bytes, is_healthy


def rebuild(grid):
    """Kills a node, and once the grid has got over that, gives it up. Returns the repair's window and its bytes."""
    status = grid.wait()
    victim = busiest_leader(status)
    grid.send(signal.SIGKILL, victim)
    time.sleep(4)
    began = time.time()
    grid.run("node", "forget", victim)
    grid.wait(is_healthy)
    return (began, time.time()), fragment_bytes(status, victim)


def idle_and_busy(nodes, work):
    """Has `work` done on an idle grid and on a like one that takes backups. Yields the figures of both."""

    def prepare(grid):
        grid.fill(scaled(BALLAST_BYTES))
        grid.back_up("--nights", 2)
        return grid.back_up_for(QUIET_SECONDS)

    with Grid(nodes) as grid:
        prepare(grid)
        time.sleep(2)
        (began, ended), size = work(grid)
        idle_seconds, idle_pace = ended - began, size / (ended - began)
        yield "idle s", idle_seconds
    with Grid(nodes) as grid:
        before = prepare(grid)
        (began, ended), size = grid.back_up_during(lambda: work(grid), round(3 * idle_seconds) + 5)
        after = grid.back_up_for(QUIET_SECONDS)
        yield "busy s", ended - began
        yield "pace/idle", size / (ended - began) / idle_pace, ">=", 0.25
        yield "MB/s before", grid.rate(before)
        yield "MB/s during", grid.rate((began, ended))
        yield "MB/s after", grid.rate(after)
        yield "rate/undisturbed", grid.rate((began, ended)) / grid.rate(before, after), ">=", 0.8
        yield "stall s", grid.stall((began, ended))
        yield "restored", grid.restore_all()


def repair():
    """One of 16 nodes is rebuilt."""
    yield from idle_and_busy(16, rebuild)


def cascade():
    """Two more of 16 nodes die, 2 s apart, while the first is being rebuilt."""
    with Grid(16, "--rebuild-after", "1s") as grid:
        grid.fill(scaled(BALLAST_BYTES))
        grid.back_up("--nights", 2)

        def strike():
            began, margins = time.time(), []
            for victim in random.sample(grid.wait()["supernodes"][0]["peers"], 3):
                grid.send(signal.SIGKILL, victim)
                time.sleep(2)
                margins.append(grid.wait()["margin"]["nodes"])
            grid.wait(is_healthy)
            return (began, time.time()), margins

        window, margins = grid.back_up_during(strike)
        yield "least margin", min(margins), "<=", 0
        yield "stall s", grid.stall(window), "<", 3
        yield "healthy after s", window[1] - window[0]
        yield "restored", grid.restore_all()
        yield "whole blocks", grid.fragment_count()["blocks"]


def repair_scale():
    """A node is rebuilt on idle grids of three sizes that hold the same amount."""
    smaller = ()
    for nodes in 16, 32, 64:
        with Grid(nodes) as grid:
            grid.fill(scaled(BALLAST_BYTES))
            (began, ended), _ = rebuild(grid)
            yield f"{nodes} nodes s", ended - began, *smaller
            smaller = "<", round(ended - began, 2)


def collection():
    """The same nights without rounds and with one after another. 30 s are measured, once blocks are dying."""
    rates, growths = [], []
    # A block dies five epochs after it expires, and open backups hold each epoch for some 4 s.
    for name, epoch, running_in in ("without", "4h", 0), ("with", "1s", 35):
        with Grid(16, "--epoch-every", epoch) as grid:
            grid.back_up("--nights", 2)
            began, ended = grid.back_up_for(running_in + 30)
            window = began + running_in, ended
            seen = [(when, status["stored_bytes"]) for when, status in grid.history if window[0] <= when <= ended]
            rates.append(grid.rate(window))
            growths.append(statistics.linear_regression(*zip(*seen)).slope / rates[-1])
            yield f"MB/s {name}", rates[-1]
            yield f"stored MB {name}", seen[-1][1] / MB
            yield f"stall s {name}", grid.stall(window)
            grid.restore_all()
            statuses = grid.statuses(*window)
    yield "rounds", statuses[-1]["epoch"] - statuses[0]["epoch"]
    # As much expires each night as is new, and without collection the disks grow by just that.
    yield "freed/expired", 1 - growths[1] / growths[0], ">=", 0.95
    yield "rate/undisturbed", rates[1] / rates[0], ">=", 0.9


def space():
    """60 nights of which 7 are kept, and one `gc`. Then everything is deleted."""
    with Grid(16) as grid:

        def collect(name):
            began = time.time()
            grid.run("gc")
            yield f"{name} gc s", time.time() - began

        def on_disk():
            return sum(file.stat().st_blocks * 512 for file in grid.folder.glob("data/node-*/**/*"))

        grid.back_up("--nights", 60, keep=7)
        yield from collect("first")
        compressed = grid.wait()["compressed_bytes"]
        yield "live compressed MB", compressed / MB
        yield "disk/live", on_disk() / compressed, "<=", 1.42
        yield "restored", grid.restore_all()
        fragment_count = grid.fragment_count()
        yield "blocks", fragment_count["blocks"], "==", fragment_count["reachable_blocks"]
        grid.local("up")
        for line in grid.run("ls", "--json").splitlines():
            grid.run("rm", json.loads(line)["key"])
        yield from collect("second")
        yield "blocks at the end", grid.fragment_count()["blocks"], "==", 0
        yield "disk MB at the end", on_disk() / MB
