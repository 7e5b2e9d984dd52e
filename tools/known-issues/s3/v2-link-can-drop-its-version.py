#!/usr/bin/env python3
"""The holder of a version 2 link to one version folds `versionId` into the parameter before it, and reads the newest."""
import sys, urllib.parse

sys.dont_write_bytecode = True
from s3lib import main, reply


def test(grid):
    s3 = grid.s3.boto(signature_version="s3")  # What boto3 presigns with by default.
    grid.s3.call("PUT", "/demo", headers={"x-amz-bucket-object-lock-enabled": "true"})
    version = grid.s3.call("PUT", "/demo/report", b"published").headers["x-amz-version-id"]
    grid.s3.call("PUT", "/demo/report", b"private draft")
    link = s3.generate_presigned_url("get_object", dict(Bucket="demo", Key="report", VersionId=version, ResponseContentDisposition="attachment"))
    query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(link).query))
    get = lambda: reply(grid.s3.send("GET", "/demo/report?" + urllib.parse.urlencode(query), {"host": grid.s3.host}))
    print("the link as given:", get().body)
    query["response-content-disposition"] += "&versionId=" + query.pop("versionId")
    altered = get()
    return altered.body == b"private draft", f"the altered link: {altered.status} {altered.body[:100]}"


main(test)
