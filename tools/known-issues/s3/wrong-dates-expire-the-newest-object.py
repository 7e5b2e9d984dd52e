#!/usr/bin/env python3
"""The grid's clocks are a year behind for one night. `expire --together` must keep that night's object, the newest."""
import subprocess
from s3lib import main

YEAR = 365 * 86400


def test(grid):
    grid.s3.call("PUT", "/demo")
    for night in (1, 2, 3):
        assert grid.s3.call("PUT", f"/demo/night-{night}", b"dump").status == 200
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    right, folder = grid.env, f"{grid.dir}/grid"
    grid.cli("local", "down", "--dir", folder)
    grid.env = dict(right, LD_PRELOAD=library, FAKETIME="-365d", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
    grid.cli("local", "up", "--dir", folder)
    grid.env = right
    assert grid.s3.call("PUT", "/demo/night-4", b"dump", skew=-YEAR).status == 200
    grid.run("expire", "demo/", "--together", "--keep-last", "3")
    left = sorted(root["key"] for root in grid.roots("demo/"))
    return "demo/night-4" not in left, f"expire --keep-last 3 left {', '.join(left)}"


main(test)
