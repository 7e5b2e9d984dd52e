#!/usr/bin/env python3
"""A read token asks for a long page of a listing on many connections, and reads none of the replies."""
import select, sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from s3lib import main

CONNECTIONS = 100  # One token may have 2,048.


def test(grid):
    endpoint, reader = grid.endpoint("--memory", "64MiB"), grid.token("reader", "--role", "read")
    grid.s3.call("PUT", "/demo")
    put = lambda n: grid.s3.call("PUT", f"/demo/{n:04}" + "%26" * 1020).status  # Each "&" is five bytes in XML.
    assert set(ThreadPoolExecutor(8).map(put, range(1000))) == {200}
    page = endpoint.call("GET", "/demo?list-type=2", keys=reader)
    before, held = endpoint.memory_mib("VmRSS"), []
    for _ in range(CONNECTIONS):
        held.append(endpoint.begin("GET", "/demo?list-type=2", keys=reader, connection=endpoint.connect(reads_little=True)))
        select.select(held[-1:], [], [], 0.3)
    grown = endpoint.memory_mib("VmRSS") - before
    return grown > 192, f"{CONNECTIONS} unread replies of {len(page.body) // 1000} KB hold {grown} MiB, with --memory 64MiB"


main(test)
