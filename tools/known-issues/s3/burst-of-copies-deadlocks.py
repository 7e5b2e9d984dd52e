#!/usr/bin/env python3
"""Each copy holds memory while it waits for more, so a burst of them stops the token for 30 s. Default settings."""
import collections, signal, sys, time

sys.dont_write_bytecode = True
from s3lib import main, reply

COPIES = 1000


def test(grid):
    endpoint = grid.endpoint()
    endpoint.call("PUT", "/demo")
    endpoint.call("PUT", "/demo/source", b"a few bytes")
    connections = []
    for _ in range(COPIES):  # As a client's pool of connections, which have been used before.
        connections.append(endpoint.begin("HEAD", "/demo/source"))
        assert reply(connections[-1], "HEAD").status == 200
    endpoint.process.send_signal(signal.SIGSTOP)  # Only so that the requests arrive together, as from many threads.
    for n, connection in enumerate(connections):
        endpoint.begin("PUT", f"/demo/copy-{n}", headers={"x-amz-copy-source": "demo/source"}, connection=connection)
    endpoint.process.send_signal(signal.SIGCONT)
    began = time.time()
    time.sleep(15)
    early = len(grid.roots("demo/copy-"))
    statuses = collections.Counter(reply(connection).status for connection in connections)
    took = time.time() - began
    return took > 28 and statuses[503] > 0, f"{COPIES} copies of 11 bytes: {early} made after 15 s; all answered after {took:.0f} s: {dict(statuses)}"


main(test)
