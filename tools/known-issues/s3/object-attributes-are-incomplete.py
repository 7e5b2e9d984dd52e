#!/usr/bin/env python3
"""GetObjectAttributes takes x-amz-max-parts, and neither honours nor refuses it; and three smaller differences from S3."""
import base64, hashlib, sys

sys.dont_write_bytecode = True
from s3lib import MIB, main


def test(grid):
    s3, where, parts = grid.s3.boto(), dict(Bucket="demo", Key="a"), []
    s3.create_bucket(Bucket="demo")
    id = s3.create_multipart_upload(**where, ChecksumAlgorithm="SHA256", Tagging="a=b")["UploadId"]
    for number, body in [(1, bytes(5 * MIB)), (2, b"end")]:
        checksum = base64.b64encode(hashlib.sha256(body).digest()).decode()
        made = s3.upload_part(**where, UploadId=id, PartNumber=number, Body=body, ChecksumSHA256=checksum)
        parts.append(dict(PartNumber=number, ETag=made["ETag"], ChecksumSHA256=checksum))
    s3.complete_multipart_upload(**where, UploadId=id, MultipartUpload={"Parts": parts})

    paged = grid.s3.call("GET", "/demo/a?attributes", headers={"x-amz-object-attributes": "ObjectParts", "x-amz-max-parts": "1"})
    print(paged.status, paged.body)
    faults = {
        "x-amz-max-parts is ignored, and no part is listed": paged.status == 200 and b"<Part>" not in paged.body,
        "the ETag is in quotes": '"' in s3.get_object_attributes(**where, ObjectAttributes=["ETag"])["ETag"],
        "HEAD has no tag count": not grid.s3.call("HEAD", "/demo/a").headers["x-amz-tagging-count"],
    }
    # S3 gives one here. It is not judged, since no document promises it.
    print("part 2's checksum:", s3.head_object(**where, PartNumber=2, ChecksumMode="ENABLED").get("ChecksumSHA256"))
    found = [fault for fault, is_there in faults.items() if is_there]
    return bool(found), f"{len(found)} of {len(faults)}: {found}"


main(test)
