"""Tenants: with a retention policy, a quota, a parity that keeps changing, and backups that are now and then overdue."""

import random

from calls import incompressible, recipe, rows, serial
from record import Entry
from workload import MIB, Client, Feature

KEEP_LAST, QUOTA, EXPECTED_EVERY = 3, 24 * MIB, 15


class Tenants(Feature):
    def set_up(self) -> list[Client]:
        self.attempts: list[Entry] = []
        self.add("retained", f"--keep-last={KEEP_LAST}")
        self.add("capped", f"--quota={QUOTA}")
        self.add("recoded", "--parity=4")
        self.add("expected", "--placement=grouped")
        self.calls.insist(self.calls.run, "admin", "token", "set", "expected", f"--expect-every={EXPECTED_EVERY}s")
        self.record.add(op="tenants", keep_last=KEEP_LAST, quota=QUOTA, every=EXPECTED_EVERY)
        return [(self.retained, 3), (self.capped, 2), (self.recoded, 2), (self.expected, 3)]

    def add(self, name: str, setting: str) -> None:
        def keep(_: int, out: bytes) -> Entry:
            self.grid.tokens[name] = out.decode()
            return {}

        self.calls.run("admin", "token", "create", name, "--role=write", f"--domain={name}", after=keep)
        done = self.calls.run("admin", "domain", "set", name, setting)
        assert done["exit"] == 0, done

    def retained(self, rng: random.Random, _: int) -> None:
        """The record allows a version's deletion once enough newer ones have been sent, other than through a pipe.

        Any other loss is a loss.
        """
        key, piped = "retained/nightly", rng.random() < 0.3
        while not piped and sum(not each["piped"] for each in self.attempts[1:]) >= KEEP_LAST - 1:
            if version := self.attempts.pop(0).get("version"):
                self.calls.live.pop((key, version))
                self.record.add(op="rm", key=key, version=version, exit=75, stderr="(the policy may delete it)")
        self.attempts.append(self.calls.put(key, recipe(rng, rng.choice([100, MIB])), token="retained", piped=piped))
        self.calls.ls("retained/", token="retained")

    def capped(self, rng: random.Random, _: int) -> None:
        """Writes until it is refused, and then reads and deletes all that it has."""
        if self.calls.put(f"capped/{next(serial)}", incompressible(rng, 2 * MIB), token="capped")["exit"] == 77:
            for name in self.workload.mine("capped/"):
                if self.calls.read(name, token="capped")["exit"] == 0:
                    self.calls.rm(*name, token="capped")

    def recoded(self, rng: random.Random, _: int) -> None:
        """Keeps some blocks in conversion under every fault."""
        self.calls.put(f"recoded/{next(serial)}", recipe(rng, rng.choice([100, MIB, 5 * MIB])), token="recoded")
        if len(mine := self.workload.mine("recoded/")) > 12:
            self.workload.retire(rng.choice(mine))
        if rng.random() < 0.15 and self.workload.parity.acquire(blocking=False):
            self.calls.run("admin", "domain", "set", "recoded", f"--parity={rng.choice('34')}")
            self.workload.parity.release()

    def expected(self, rng: random.Random, _: int) -> None:
        if rng.random() < 0.6:
            self.calls.put(f"expected/{rng.choice('aaabc')}", recipe(rng, 100), token="expected")
        self.calls.run("overdue", "overdue", "--json", token="expected", after=rows)

    def at_rest(self) -> None:
        for domain in self.calls.insist(self.calls.run, "admin", "domain", "list", "--json", after=rows)["rows"]:
            if domain["domain"] in self.grid.tokens:
                listed = self.calls.run("admin", "ls", "--versions", "--json", token=domain["domain"], after=rows)
                self.record.add(op="usage", found=domain, sizes=[[row["key"], row["bytes"]] for row in listed["rows"]])

    def when_empty(self) -> None:
        self.at_rest()
        pieces = incompressible(random.Random(0), QUOTA // 2)
        self.calls.insist(self.calls.put, "capped/again", pieces, token="capped")
