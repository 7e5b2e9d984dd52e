"""The options of a run of `load`, and its two grids, which start when this is imported."""

import argparse
import os
import shutil

from grids import Grid, confine

parser = argparse.ArgumentParser(description="Runs clients against two grids under faults, and records every call.")
parser.add_argument("out")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=300)
parser.add_argument(
    "--faults", default="mixed,mixed,mixed,flap,coordinator,grow,margin,blackout,drain,stale,delayed", help="or none"
)
parser.add_argument("--nodes", type=int, default=16, help="with over 32, a listing skips supernodes")
parser.add_argument("--epoch", default="6s")
parser.add_argument("--pace", type=float, default=1, help="multiplies the clients' pauses")
parser.add_argument("--clients", default="", help="only those whose names match this")
asked = parser.parse_args()
TOP, OUT, MIB = confine(), os.path.abspath(asked.out), 1 << 20
os.makedirs(OUT, exist_ok=True)
SETTINGS = f"--split-at=48MiB --slots-per-node=2 --rebuild-after=10s --epoch-every={asked.epoch} --postpone-at-most=10s --container-size=1MiB --checkpoint-after=64KiB"
DOMAINS, QUOTA = "main mirror policy both large hot capped erased".split(), 16 * MIB
A = Grid("a", TOP, f"{OUT}/logs", asked.nodes, SETTINGS, etcd=bool(shutil.which("etcd")))
B = Grid("b", TOP, f"{OUT}/logs", 14, SETTINGS)
