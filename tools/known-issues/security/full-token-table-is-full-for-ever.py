#!/usr/bin/env python3
"""After a stolen administrator has made all the tokens that it can, a client's token must still be replaceable."""
import sys
sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from rig import *

DB1 = ["--role", "append", "--prefix", "db1/", "--domain", "acme"]


def check(grid):
    grid.cli("token", "create", "db1", *DB1)
    stolen, began = grid.token("stolen", "admin"), time.monotonic()

    def make_tokens(lane):
        thief, made = Connection(stolen), 0
        while time.monotonic() < began + 240:
            names = [f"{lane}-{made + number}" for number in range(16)]
            for call in [thief.order({"create_token": {"request": 1, "name": it, "role": "read", "domain": it}}) for it in names]:
                try:
                    thief.finish(call)
                    made += 1
                except Refused as refusal:
                    if refusal.args[0] != "14":
                        return made
        raise TimeoutError("the table was not full in time")

    made = sum(ThreadPoolExecutor(4).map(make_tokens, range(4)))
    print(f"{made} tokens were made in {time.monotonic() - began:.0f} s")
    for name in ["stolen", "db1", *(f"0-{number}" for number in range(min(made // 8, 20)))]:
        grid.cli("token", "revoke", name)
    grid.cli("gc")
    again = grid.cli("token", "create", "db1", *DB1, check=False)
    print(again.stderr.decode(), end="")
    return again.returncode, f"with the thief and 20 of its tokens revoked, db1's token could be replaced: {not again.returncode}"


main(check)
