#!/usr/bin/env python3
"""A sealed version loses a list of its leaves. It restores, and `verify` calls it whole, but `sync` cannot copy it.

CONTROL=1 spoils only three disks.
"""
import os

from grid import CONTROL, TOP, cannot, say, small, verdict

first, second, secret = small(), small(name="second"), ["--secret", f"{TOP}/secret"]
first.must("secret", "create", secret[1])
first.put("db", os.urandom(6 << 20), *secret) or cannot(first.error)
first.restart()
container = first.containers()[0]
# Slot 0 has each block's first bytes. These are the header of a sealed list (secrets.md).
offset = open(first.file(container, 0), "rb").read().index(bytes([1, 3, 0, 0, 0, 0]))
first.rot(container, offset + 8, range(3 if CONTROL else 4))
first.show("verify")
first.unreadable(*secret) and cannot("the rot has hit a leaf")
say(first.summary())
for _attempt in range(2):
    first.show("sync", "--to", second.config, "--timeout", "20s")
second.sums = first.sums
verdict(second.unreadable(*secret), f"the second grid has {len(second.must('ls').splitlines())} of 1 versions")
