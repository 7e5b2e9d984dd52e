#!/usr/bin/env python3
"""`expire --together` deletes a delete marker and keeps the version that it hid."""
import sys, time

sys.dont_write_bytecode = True
from s3lib import main


def test(grid):
    grid.s3.call("PUT", "/dumps", headers={"x-amz-bucket-object-lock-enabled": "true"})
    for method, night in [("PUT", 1), ("DELETE", 1), ("PUT", 2), ("DELETE", 2), ("PUT", 3)]:
        assert grid.s3.call(method, f"/dumps/night-{night}", b"dump" if method == "PUT" else b"").status in (200, 204)
        time.sleep(0.05)
    assert grid.s3.call("GET", "/dumps/night-1").status == 404
    print(grid.cli("expire", "dumps/", "--together", "--keep-last", "3").decode().strip())
    status, code = grid.s3.call("GET", "/dumps/night-1").status, grid.run("get", "dumps/night-1").returncode
    return status == 200, f"the deleted night-1, after expire: S3 answers {status}, and `get` exits {code}"


main(test)
