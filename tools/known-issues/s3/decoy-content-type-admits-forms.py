#!/usr/bin/env python3
"""A first Content-Type that is not UTF-8 hides a form from the screen, and s3s then gathers its file, unsigned."""
import contextlib, sys, time

sys.dont_write_bytecode = True
from s3lib import MIB, main

CONNECTIONS = 64  # The endpoint admits 1,024 that have signed nothing.
FORM = b'--b\r\nContent-Disposition: form-data; name="file"; filename="f"\r\nContent-Type: text/plain\r\n\r\n' + b"x" * (8 * MIB)


def test(grid):
    endpoint, held = grid.endpoint("--memory", "64MiB"), []
    headers = [("host", endpoint.host), ("content-type", "\xff"), ("content-type", "multipart/form-data; boundary=b"), ("content-length", 1 << 30)]
    before = endpoint.memory_mib()
    for _ in range(CONNECTIONS):
        with contextlib.suppress(OSError):
            held.append(endpoint.send("POST", "/demo", headers, FORM))
    time.sleep(1)
    grown = endpoint.memory_mib() - before
    return grown > 128, f"{CONNECTIONS} connections without a token took {grown} MiB, with --memory 64MiB"


main(test)
