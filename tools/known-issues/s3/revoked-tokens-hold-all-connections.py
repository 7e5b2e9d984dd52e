#!/usr/bin/env python3
"""Eight revoked tokens take all 16,384 connections. It needs a limit of 17,000 open files."""
import contextlib, resource, sys

sys.dont_write_bytecode = True
from s3lib import main, reply


def test(grid):
    assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 17_000, "too few open files are allowed"
    endpoint, held = grid.endpoint(), []
    endpoint.call("PUT", "/demo")
    for name in (f"old{n}" for n in range(8)):
        keys = grid.token(name, "--role", "read")
        grid.cli("token", "revoke", name)
        assert endpoint.call("HEAD", "/demo", keys=keys).status == 403
        # The endpoint refuses this request by itself, so it is quick.
        request = endpoint.signed("DELETE", "/demo", keys=keys)
        for _ in range(2048 // 128):
            batch = [endpoint.send("DELETE", "/demo", request) for _ in range(128)]
            for connection in batch:
                with contextlib.suppress(OSError):
                    reply(connection)
            held += batch
    answer = endpoint.call("GET", "/demo")
    return answer.status != 200, f"after revoked tokens opened {len(held)} connections, an administrator gets {answer.status} {answer.body[-95:]}"


main(test)
