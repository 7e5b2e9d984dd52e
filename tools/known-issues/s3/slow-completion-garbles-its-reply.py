#!/usr/bin/env python3
"""A completion that takes over 20 s has no version id, and if it fails, its reply is not XML."""
import os, sys, time
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

sys.dont_write_bytecode = True
from s3lib import MIB, completion, main


def test(grid):
    endpoint, s3 = grid.endpoint("--memory", "64MiB"), grid.s3.boto()
    s3.create_bucket(Bucket="demo", ObjectLockEnabledForBucket=True)
    s3.put_object(Bucket="demo", Key="large", Body=os.urandom(32 * MIB))

    def complete(key, headers):
        id = s3.create_multipart_upload(Bucket="demo", Key=key)["UploadId"]
        etag, began = s3.upload_part(Bucket="demo", Key=key, UploadId=id, PartNumber=1, Body=b"part")["ETag"], time.time()
        return endpoint.call("POST", f"/demo/{key}?uploadId={id}", completion([etag]), headers=headers), time.time() - began

    # Slow downloads keep the token's memory for 23 s, so the completions wait.
    downloads = [endpoint.begin("GET", "/demo/large", connection=endpoint.connect(reads_little=True)) for _ in range(4)]
    time.sleep(1)
    pool = ThreadPoolExecutor()
    good, bad = pool.submit(complete, "new", {}), pool.submit(complete, "large", {"if-none-match": "*"})
    time.sleep(23)
    for download in downloads:
        download.close()
    (good, good_s), (bad, bad_s) = good.result(), bad.result()
    print(f"after {good_s:.0f} s: {good.status}, version id {good.headers['x-amz-version-id']}")
    print(f"after {bad_s:.0f} s: {bad.status}, {b' '.join(bad.body.split())}")
    has_no_id = b"<CompleteMultipartUploadResult" in good.body and not good.headers["x-amz-version-id"]
    try:
        is_garbled = ElementTree.fromstring(bad.body).tag != "Error"
    except ElementTree.ParseError:
        is_garbled = True
    assert has_no_id or is_garbled or min(good_s, bad_s) > 5, "the completions were not slow"
    return has_no_id or is_garbled, f"a success without its version id: {has_no_id}; an error that cannot be parsed: {is_garbled}"


main(test)
