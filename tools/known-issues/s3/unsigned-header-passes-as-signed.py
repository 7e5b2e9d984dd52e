#!/usr/bin/env python3
"""Whoever holds one signed request can add x-amz-* headers to it, without the secret."""
import sys

sys.dont_write_bytecode = True
from s3lib import main, reply


def tampered(headers, added):
    """s3s skips the made-up name "xSignedHeaders=...", since no such header is sent. The screen reads on from it."""
    [first], names = added, headers["authorization"].split("SignedHeaders=")[1].split(",")[0]
    return {**headers, **added, "authorization": headers["authorization"].replace(names, f"xSignedHeaders={first};{names}")}


def test(grid):
    endpoint, s3 = grid.s3, grid.s3.boto()
    s3.create_bucket(Bucket="demo", ObjectLockEnabledForBucket=True)
    s3.put_object(Bucket="demo", Key="private/payroll", Body=b"secret")
    upload, copy = endpoint.signed("PUT", "/demo/public/avatar"), {"x-amz-copy-source": "demo/private/payroll"}
    assert reply(endpoint.send("PUT", "/demo/public/avatar", {**upload, **copy})).status == 403
    status = reply(endpoint.send("PUT", "/demo/public/avatar", tampered(upload, copy))).status
    # The same decoy in the algorithm's name, which would fool a screen that read the first list and not the last.
    decoy = upload["authorization"].replace("AWS4-HMAC-SHA256", "AWS4-SignedHeaders=x-amz-copy-source;x-amz-date,")
    reply(endpoint.send("PUT", "/demo/public/avatar", {**upload, **copy, "authorization": decoy}))
    has_leaked = endpoint.call("GET", "/demo/public/avatar").body == b"secret"
    print(f"a signed PUT with x-amz-copy-source added: {status}")

    version = s3.put_object(Bucket="demo", Key="kept", Body=b"kept", ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate="2099-01-01")
    target = f"/demo/kept?versionId={version['VersionId']}"
    deletion = endpoint.signed("DELETE", target)
    assert reply(endpoint.send("DELETE", target, deletion)).status == 403
    status = reply(endpoint.send("DELETE", target, tampered(deletion, {"x-amz-bypass-governance-retention": "true"}))).status
    is_gone = not grid.roots("demo/kept")
    print(f"a refused DELETE, sent again with x-amz-bypass-governance-retention added: {status}")
    return has_leaked or is_gone, f"another object was copied: {has_leaked}; a governed version was deleted: {is_gone}"


main(test)
