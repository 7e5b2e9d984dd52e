#!/usr/bin/env python3
"""Slow downloads of two tokens make a third token's smallest request wait."""
import os, sys, time

sys.dont_write_bytecode = True
from s3lib import MIB, main


def test(grid):
    endpoint, held = grid.endpoint("--memory", "64MiB"), []
    grid.s3.call("PUT", "/demo")
    assert grid.s3.call("PUT", "/demo/large", os.urandom(32 * MIB)).status == 200
    for keys in [grid.token(name, "--role", "read") for name in ["one", "two"]]:
        held += [endpoint.begin("GET", "/demo/large", keys=keys, connection=endpoint.connect(reads_little=True)) for _ in range(3)]
        time.sleep(1)
    began = time.time()
    status = endpoint.call("PUT", "/demo/small", b"tiny").status
    took = time.time() - began
    return status != 200 or took > 10, f"beside 6 slow downloads, another token's put of 4 bytes: {status} after {took:.1f} s"


main(test)
