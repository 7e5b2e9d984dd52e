#!/usr/bin/env python3
"""One endpoint's wrong clock voids a bucket's default retention, or lets a token exceed its longest lock. Needs faketime."""
import sys, time

sys.dont_write_bytecode = True
from s3lib import main

DAY = 86400


def test(grid):
    s3, writer, faults = grid.s3.boto(), grid.token("writer", "--role", "write", "--longest-lock", "40d"), {}
    s3.create_bucket(Bucket="demo", ObjectLockEnabledForBucket=True)
    rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 30}}
    s3.put_object_lock_configuration(Bucket="demo", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})

    # With `skew` the client shares the endpoint's clock, or has adjusted to it, as many SDKs do.
    put = grid.endpoint(clock="-31d").call("PUT", "/demo/a", b"kept", keys=writer, skew=-31 * DAY)
    if put.status == 200:
        grid.s3.call("DELETE", f"/demo/a?versionId={put.headers['x-amz-version-id']}", keys=writer)
    faults["a version with 30 days of retention was deleted at once"] = put.status == 200 and not grid.roots("demo/a")

    until = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3651 * DAY))
    lock = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": until, "x-amz-object-lock-legal-hold": "ON"}
    grid.endpoint(clock="+3650d").call("PUT", "/demo/b", b"junk", headers=lock, keys=writer, skew=3650 * DAY)
    faults["a token with a limit of 40 days locked for ten years"] = any(it["locked_until"] == until for it in grid.roots("demo/b"))
    return any(faults.values()), str(faults)


main(test)
