"""The last act of a run: six peers of a supernode are destroyed under load, and an operator follows recovery.md."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from calls import Calls, Name, Recipe, edited, recipe, together
from record import Entry
from workload import MIB


def stopped(status: Entry) -> list[str]:
    return [each["prefix"] for each in status["supernodes"] if each["stopped"]]


def is_calm(status: Entry) -> bool:
    """Nothing is on its way between disks, so each supernode's blocks are on its peers, unless they are lost."""
    return bool(status["settled"] or status["obstacle"] == "fragments")


def listed(calls: Calls, **entry: object) -> set[Name]:
    return {(key, version) for key, version, _ in calls.insist(calls.ls, "", **entry)["listed"]}


def named_keys(_: int, out: bytes) -> Entry:
    """The keys that `supernode abandon` says are lost."""
    return {"keys": [line.strip() for line in out.decode().splitlines() if line.startswith("    ")]}


def grow(calls: Calls) -> None:
    while len(calls.grid.nodes) < 19:
        calls.grid.add_node()


def destroy_and_abandon(calls: Calls, rng: random.Random, at_once: bool) -> bool:
    """Returns whether a supernode has stopped. If the peers die in turn, stand-ins may replace the first of them in time."""
    grid = calls.grid
    grow(calls)
    status = calls.wait_for("writable", lambda status: status["writable"] and len(status["nodes"]) >= 19)
    assert status, "the grid is not writable"
    status = calls.wait_for("calm", is_calm) or status
    supernode = rng.choice([status["supernodes"][0], rng.choice(status["supernodes"])])  # The first has the tokens.
    six = rng.sample(supernode["peers"], 6)
    exposed = [each["prefix"] for each in status["supernodes"] if len({*six} & {*each["peers"]}) > 3]
    calls.record.add(op="destroyed", exposed=exposed if is_calm(status) else [""], at_once=at_once)
    if at_once:
        grid.kill(*six[:5])
    for name in six[:5]:
        grid.remove_node(name)
    calls.wait_for("missed", lambda status: not any(n["up"] and n["name"] in six[:5] for n in status["nodes"]), 30)
    calls.run("abandon", "supernode", "abandon", supernode["prefix"], "--accept-data-loss", timeout=20, early=True)
    grid.remove_node(six[5])
    calls.run("admin", "gc", timeout=5)  # It leaves a round waiting.
    seen = calls.wait_for("stopped", stopped) if at_once else calls.wait_for("perhaps stopped", stopped, 30)
    for prefix in stopped(seen or status):
        calls.insist(calls.run, "abandon", "supernode", "abandon", prefix, "--accept-data-loss", after=named_keys)
    for name in six:
        calls.run("admin", "node", "forget", name, "--accept-data-loss")
    calls.wait_for("writable", lambda status: status["writable"])
    return bool(seen)


def abandon(calls: Calls, rng: random.Random) -> None:
    calls.record.phase = "abandon"
    calls.live = {name: calls.live[name] for name in listed(calls) & set(calls.live)}
    hosts = {f"doomed/{n}": recipe(rng, rng.choice([100, 300_000, 3 * MIB])) for n in range(96)}
    over = threading.Event()

    def nights(key: str) -> None:
        while not over.wait(2):
            calls.put(key, edited(rng, hosts[key], 1), timeout=20)

    def back_up(host: tuple[str, Recipe]) -> Entry:
        return calls.insist(calls.put, *host, afterwards=over.is_set())

    together(back_up, hosts.items())
    with calls.record.span("excuse", what=["reads", "writes"]):
        with ThreadPoolExecutor(8) as pool:
            load = pool.map(nights, list(hosts)[:8])
            try:
                grow(calls)
                assert calls.wait_for("healthy", lambda status: status["health"] == "healthy"), "it is not healthy"
                if not destroy_and_abandon(calls, rng, at_once=rng.random() < 0.5):
                    destroy_and_abandon(calls, rng, at_once=True)
            finally:
                over.set()
            list(load)
        together(lambda name: calls.read(name, timeout=10), list(calls.live), 32)
        new = [(put["key"], put["version"]) for put in together(back_up, hosts.items(), 16) if put["exit"] == 0]
        names = listed(calls, after_the_loss=True) | set(calls.live)
        reads = together(lambda name: calls.read(name, afterwards=name in new), names, 16)
        together(lambda read: calls.insist(calls.rm, read["key"], read["version"]), [e for e in reads if e["exit"]])
        calls.run("gc", "gc", "--free-orphans")
        calls.run("gc", "gc", "--audit")
        calls.wait_for("whole again", lambda status: status["health"] == "healthy")
    whole = [(read["key"], read["version"]) for read in reads if read["exit"] == 0]
    together(lambda name: calls.insist(calls.read, name, afterwards=True), whole, 16)
