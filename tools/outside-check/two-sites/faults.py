"""The faults. Each begins on a healthy grid, and harms at most three nodes, unless it says `beyond`."""

import os
import random
import re
import shutil
import signal
import threading
import time
import traceback

from calls import call, heal, known, note, read, status, stopping, together
from grids import sh
from sites import A, asked

BEGAN, suspects = time.time(), set()


class Faults:
    def __init__(self, grid, rng):
        self.grid, self.rng = grid, rng

    def run(self, kinds):
        while not stopping.is_set():
            for kind in self.rng.sample(kinds, len(kinds)):
                self.now, self.done, start = heal(self.grid), [], time.time()
                if stopping.is_set() or not self.now:
                    return
                try:
                    beyond = getattr(self, kind)()
                except Exception:
                    beyond = note(op="harness", error=traceback.format_exc())
                mended = time.time()
                heal(self.grid)
                note(op="fault", grid=self.grid.name, kind=kind, done=self.done, start=start, mended=mended, beyond=bool(beyond))
                print(
                    f"{time.time() - BEGAN:4.0f} s, load {os.getloadavg()[0]:.0f}: {self.grid.name} {kind} {self.done}",
                    flush=True,
                )
                suspects.difference_update(self.grid.address)
                stopping.wait(self.rng.uniform(0, 3 if self.grid is A else 20))

    def peers(self, count):
        supernode = self.rng.choice(self.now["supernodes"])
        peers = [name for name in dict.fromkeys(supernode["peers"]) if name in self.grid.nodes]
        return sorted(self.rng.sample(peers, len(peers)), key=lambda name: name != supernode["leader"])[:count]

    def harm(self, name, how=None):
        """Returns what undoes it."""
        grid, rng = self.grid, self.rng
        how, rest = (
            how or rng.choice("kill kill term pause pause cut deaf mute partial uncoordinated slow".split()),
            grid.nodes + grid.coordinators,
        )
        self.done.append([how, name])
        if name in A.nodes:
            suspects.add(name)
        if how in ("kill", "term"):
            grid.kill(name, how=signal.SIGKILL if how == "kill" else signal.SIGTERM)
            return lambda: grid.start(name)
        if how == "pause":
            grid.signal(signal.SIGSTOP, name)
            return lambda: grid.signal(signal.SIGCONT, name)
        if how == "slow":
            self.done[-1].append(link := rng.choice([None, (0.15, 0.05), (0.4, 0.2), (0.8, 0), (1.3, 0.3), (0.02, 0, 0.15)]))
            return grid.delay(name, *link) if link else grid.narrow(name, "2mbit")
        others = rng.sample(grid.nodes, 4) if how == "partial" else grid.coordinators if how == "uncoordinated" else rest
        mends = [grid.cut([name], others)] * (how != "deaf") if how != "deaf" else []
        mends += [grid.cut(others, [name])] if how != "mute" else []
        return lambda: [mend() for mend in mends]

    def hold(self, undo, seconds):
        time.sleep(seconds)
        for each in self.rng.sample(undo, len(undo)):
            each()
            time.sleep(self.rng.choice([0, 0.3, 1.5]))

    def several(self, count=3):
        undo = []
        for name in self.peers(count):
            undo.append(self.harm(name))
            time.sleep(self.rng.choice([0, 0.2, 1.2, 3]))
        return undo

    def mixed(self):
        self.hold(self.several(3 if self.grid is A else 2), self.rng.choice([1, 5, 15]))

    def delayed(self):
        a, b, c = self.peers(3)
        self.hold([self.harm(a, "slow"), self.harm(b, "kill"), self.harm(c, "kill")], 10)

    def flap(self):
        names = self.peers(3)
        for _ in range(5):
            self.hold(
                [
                    self.harm(name, self.rng.choice(["kill", "pause"]))
                    for name in self.rng.sample(names, 2) + ["s1"] * (self.grid is A)
                ],
                self.rng.uniform(0, 2),
            )

    def coordinator(self):
        undo = self.several(self.rng.randint(1, 2))
        active = self.now["coordinator"]
        victims = self.rng.choice(
            [[active], [active], self.grid.coordinators, [n for n in self.grid.command if n.startswith("etcd")][:2] or [active]]
        )
        undo += [self.harm(name, self.rng.choice(["kill", "pause"] + ["cut"] * (name in self.grid.address))) for name in victims]
        self.hold(undo, self.rng.choice([2, 12]))

    def grow(self):
        """Nodes join and supernodes split, and meanwhile peers fail."""
        grid = self.grid
        if len(grid.nodes) < asked.nodes + 4:
            self.done += [["add", grid.add_node()], ["add", grid.add_node()]]
        for name in grid.coordinators:
            grid.command[name] = [
                re.sub(r"(?<=^--slots-per-node=).*", lambda n: str(min(16, int(n[0]) * 2)), word) for word in grid.command[name]
            ]
            grid.kill(name, how=signal.SIGTERM)
            grid.start(name)
        until = time.time() + 8
        while time.time() < until and not any(s["splitting"] for s in status(grid).get("supernodes", [])):
            time.sleep(0.1)
        self.hold(self.several(), 6)

    def drain(self):
        grid, (name, other) = self.grid, self.peers(2)
        if len(grid.nodes) > asked.nodes:
            threading.Timer(0.5, lambda: self.hold([self.harm(other, "kill")], 3)).start()
            drained = call(grid, None, "admin", "node", "drain", name, timeout=120)["exit"] == 0
            time.sleep(5)
            if drained:
                grid.nodes = [each for each in grid.nodes if each != name]
                grid.kill(name)
                shutil.rmtree(grid.disk(name))
                time.sleep(2)
                call(grid, None, "admin", "node", "forget", name)

    def blackout(self):
        names = list(self.grid.process)
        self.grid.kill(*names)
        for name in self.rng.sample(names, len(names)):
            self.grid.start(name)
            time.sleep(self.rng.choice([0, 0, 0.5]))
        return True

    def stale(self):
        """Three nodes come back with old or empty disks."""
        grid, names = self.grid, self.peers(3)
        for name in names:
            undo = self.harm(name, "pause")
            time.sleep(0.1)
            sh(f"cp -a {grid.disk(name)} {grid.disk(name)}.old")
            undo()
        time.sleep(8)
        undo = [self.harm(name, "kill") for name in names]
        for name in names:
            sh(f"rm -r {grid.disk(name)} && mv {grid.disk(name)}.old {grid.disk(name)}")
            if self.rng.random() < 0.3:
                grid.wipe(name)
        self.hold(undo, 0)

    def margin(self):
        """Kills nodes for as long as the status allows it, and restores before any comes back. Some come back empty."""
        grid, dead, until = self.grid, [], time.time() + 25
        while time.time() < until and len(grid.nodes) - len(dead) > 12:
            now = status(grid)
            if (
                now
                and now["margin"]
                and now["margin"]["nodes"] > 0
                and set(dead) <= {n["name"] for n in now["nodes"] if not n["up"]}
            ):
                weakest = min(now["supernodes"], key=lambda s: (s["fragments"], self.rng.random()))
                alive = [name for name in dict.fromkeys(weakest["peers"]) if name in grid.nodes and name not in dead]
                for name in self.rng.sample(alive, now["margin"]["nodes"]):
                    self.harm(name, "kill")
                    dead.append(name)
            time.sleep(0.2)
        names = [
            (name, max(versions))
            for name, versions in known.copy().items()
            if versions and name[0] in ("main", "mirror") and "2027" not in name[1]
        ]
        alive = [name for name in grid.nodes if name not in dead]
        together(lambda it: read(grid, *it[0], it[1], margin=len(dead), only=random.choice(alive), timeout=40), names)
        if self.rng.random() < 0.5:
            for name in dead[:3]:
                grid.wipe(name)
        grid.start(*dead)
        return len(dead) > 3
