"""Nodes that join, and the splits and moves that follow."""

import signal
import time

from ..machine import MIB
from .nights import BALLAST_BYTES, CLIENTS, QUIET_SECONDS, Grid, scaled
from .status import changes, fragment_bytes, fullest, is_settled, moved_share, splitting
from .upkeep import idle_and_busy


def grow(grid, count):
    """Returns the growth's window, and the bytes that the grid held before it."""
    stored, began = fragment_bytes(grid.wait()), time.time()
    grid.local("add", count)
    grid.wait(is_settled)
    return (began, time.time()), stored


def upheaval():
    """24 nodes become 64 while collection runs, and a move's source, its target and a leader are killed at once."""
    with Grid(24, "--slots-per-node", 48, "--epoch-every", "3s", "--rebuild-after", "5s") as grid:
        grid.fill(scaled(BALLAST_BYTES) // 2)
        grid.back_up("--nights", 2)
        start = grid.wait(is_settled)

        def victims(status):
            for supernode, moves in changes(start, status):
                if moves and len(moves) == supernode["moving_slots"]:
                    # With little data, all may have been filtered before the first move is seen.
                    leaders = {one["leader"] for one in splitting(status) or status["supernodes"]} - set(moves[0])
                    if leaders:
                        return *moves[0], min(leaders, key=lambda leader: leader not in supernode["peers"])

        def strike():
            # Or so little data would be filtered faster than the nodes join.
            grid.run("budget", "1MiB")
            grid.local("add", 40)
            grid.wait(lambda status: len(splitting(status)) >= 200)
            grid.run("budget", start["budget_bytes_per_second"])
            status = grid.wait(victims)
            grid.send(signal.SIGKILL, *victims(status))
            time.sleep(20)
            return status

        began = time.time()
        at_kill = grid.back_up_during(strike, 30)
        grid.wait(is_settled)
        yield "settled after s", time.time() - began
        yield "most half-split", max(len(splitting(status)) for status in grid.statuses(began)), ">=", 200
        yield "half-split at the kill", len(splitting(at_kill))
        yield "rounds", grid.wait()["epoch"] - start["epoch"]
        yield "backups", CLIENTS * len(grid.nights)
        yield "stall s", grid.stall((began, time.time())), "<", 3
        yield "restored", grid.restore_all()
        # Nothing must be in the middle of being compacted when the grid is stopped.
        grid.run("gc", "--audit")
        yield "fullest/mean", fullest(grid.wait(is_settled)), "<=", 1.1
        yield "whole blocks", grid.fragment_count()["blocks"]


def expansion():
    """24 nodes become 28."""
    yield from idle_and_busy(24, lambda grid: grow(grid, 4))


def balance():
    """An idle grid of 24 nodes grows to 28, and another to 64."""
    for nodes in 28, 64:
        with Grid(24) as grid:
            grid.fill(scaled(BALLAST_BYTES) // 2)
            start = grid.wait(is_settled)
            (began, ended), stored = grow(grid, nodes - 24)
            end, least = grid.wait(), 1 - 24 / nodes
            written = [sum(node["usage"]["disk_written_bytes"] for node in one["nodes"]) for one in (start, end)]
            yield f"to {nodes}: s", ended - began
            yield f"to {nodes}: fullest/mean", fullest(end), "<=", 1.1
            yield f"to {nodes}: moved/least", moved_share([start, *grid.statuses(began)]) / least, "<=", 1.25
            yield f"to {nodes}: written/least", (written[1] - written[0]) / stored / least


def full():
    """16 nodes that are 83% full become 32, for which every supernode splits."""
    capacity = scaled(512 * MIB)
    with Grid(16, "--node-capacity", capacity) as grid:
        share = 0
        while share < 0.83:
            grid.fill(int((0.835 - share) * 16 * capacity * 1.45))
            time.sleep(2.5)  # For the journals to empty.
            start = grid.wait()
            share = start["stored_bytes"] / (16 * capacity)
        yield "full", share, ">=", 0.83
        (began, ended), _ = grow(grid, 16)
        end = grid.wait()
        yield "s", ended - began
        yield "splits", len(end["supernodes"]) - len(start["supernodes"]), ">=", len(start["supernodes"])
        yield "fullest/mean", fullest(end), "<=", 1.1
        yield "restored", grid.restore_all()
        yield "whole blocks", grid.fragment_count()["blocks"]


def split():
    """16 nodes become 32, for which every supernode splits."""
    with Grid(16) as grid:
        grid.back_up("--nights", 2)
        yield "undisturbed stall s", grid.stall(grid.back_up_for(QUIET_SECONDS))
        window, _ = grid.back_up_during(lambda: grow(grid, 16))
        yield "splits", len(grid.wait()["supernodes"]) - len(grid.history[0][1]["supernodes"])
        yield "stall s", grid.stall(window), "<", 1
        yield "restored", grid.restore_all()
