"""The last act of a run: six peers of a supernode are destroyed under load, and an operator follows recovery.md."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from calls import Calls, Name, Recipe, edited, recipe, together
from record import Entry
from workload import MIB


def stopped(status: Entry) -> list[str]:
    return [each["prefix"] for each in status["supernodes"] if each["stopped"]]


def listed(calls: Calls, **entry: object) -> set[Name]:
    return {(key, version) for key, version, _ in calls.insist(calls.ls, "", **entry)["listed"]}


def destroy_and_abandon(calls: Calls, rng: random.Random) -> None:
    grid = calls.grid
    while len(grid.nodes) < 19:
        grid.add_node()
    status = calls.wait_for("healthy", lambda status: status["health"] == "healthy")
    assert status, "the grid is not healthy"
    status = calls.wait_for("calm", lambda status: status["settled"], 20) or status
    supernode = rng.choice([status["supernodes"][0], rng.choice(status["supernodes"])])  # The first has the tokens.
    six = rng.sample(supernode["peers"], 6)
    grid.kill(*six[:5])  # At once, or stand-ins may replace the first of them.
    for name in six[:5]:
        grid.remove_node(name)
    calls.wait_for("missed", lambda status: not any(n["up"] and n["name"] in six[:5] for n in status["nodes"]), 30)
    calls.run("abandon", "supernode", "abandon", supernode["prefix"], "--accept-data-loss", timeout=20, early=True)
    grid.remove_node(six[5])
    calls.run("admin", "gc", timeout=5)  # It leaves a round waiting.
    for prefix in stopped(calls.wait_for("stopped", stopped) or status):
        calls.insist(calls.run, "abandon", "supernode", "abandon", prefix, "--accept-data-loss")
    for name in six:
        calls.run("admin", "node", "forget", name, "--accept-data-loss")
    calls.wait_for("writable", lambda status: status["writable"])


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
                destroy_and_abandon(calls, rng)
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
