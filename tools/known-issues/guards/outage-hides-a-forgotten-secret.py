#!/usr/bin/env python3
"""Each of many dated series has plain nights, and then a sealed one. Some supernodes go down, and the next night's secret is
forgotten. Where only plain nights are in reach, plain text is stored with exit 0. CONTROL=1 kills no node.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from grid import CONTROL, TOP, Grid, cannot, until, verdict

grid, secret = Grid(nodes=18), f"{TOP}/secret"
grid.must("secret", "create", secret)


def begin(series):
    for day in 1, 2:
        grid.must("put", f"{series}/2026-03-0{day}", input=b"before the secret")
    grid.must("put", f"{series}/2026-03-03", "--secret", secret, input=b"with the secret")


def forget_the_secret(series):
    return grid.run("put", f"{series}/2026-03-04", "--timeout", "5s", input=b"plain text", limit=20).returncode


all_series = ["db-" + "".join(letters) for letters in product("abcdefgh", repeat=2)]
with ThreadPoolExecutor(16) as pool:
    list(pool.map(begin, all_series))
    if not CONTROL:
        grid.kill(*grid.nodes[1:6])
        until(lambda: grid.status().get("health") == "unavailable", 30) or cannot("no supernode is down")
    codes = Counter(pool.map(forget_the_secret, all_series))
codes[0] or codes[77] or cannot("no backup reached its supernode")
verdict(codes[0], f"{codes[0]} of {len(all_series)} backups stored plain text; exit codes: {dict(codes)}")
