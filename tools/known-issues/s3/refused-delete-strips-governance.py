#!/usr/bin/env python3
"""A deletion that bypasses governance, and is then refused for a lock, leaves the version without its retention."""
import sys, time

sys.dont_write_bytecode = True
from s3lib import main


def test(grid):
    s3, writer = grid.s3.boto(), grid.token("writer", "--role", "write")
    s3.create_bucket(Bucket="demo", ObjectLockEnabledForBucket=True)
    made = s3.put_object(Bucket="demo", Key="a", Body=b"kept", ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate="2099-01-01")
    target, retention = f"/demo/a?versionId={made['VersionId']}", lambda: s3.get_object_retention(Bucket="demo", Key="a")["Retention"]
    grid.cli("lock", "demo/a", "--for", "4s")
    print("before:", retention())
    refused = grid.s3.call("DELETE", target, headers={"x-amz-bypass-governance-retention": "true"}).status
    assert refused == 403
    print("after the deletion was refused:", retention())
    time.sleep(6)
    status = grid.s3.call("DELETE", target, keys=writer).status
    return not grid.roots("demo/a"), f"a write token deletes the version that was governed until 2099: {status}"


main(test)
