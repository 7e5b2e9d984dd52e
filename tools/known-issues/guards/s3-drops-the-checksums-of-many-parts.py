#!/usr/bin/env python3
"""An object is uploaded in 260 parts, each with its SHA-256. GetObjectAttributes then has none of those. CONTROL=1 has 20
parts.
"""
from concurrent.futures import ThreadPoolExecutor

from grid import CONTROL, s3_endpoint, small, verdict

s3, where, count = s3_endpoint(small()), dict(Bucket="bucket", Key="disk"), 20 if CONTROL else 260
s3.create_bucket(Bucket="bucket")
upload = dict(where, UploadId=s3.create_multipart_upload(**where, ChecksumAlgorithm="SHA256")["UploadId"])


def send(number):
    reply = s3.upload_part(**upload, PartNumber=number, Body=str(number).encode().ljust(5 << 20), ChecksumAlgorithm="SHA256")
    return dict(PartNumber=number, ETag=reply["ETag"], ChecksumSHA256=reply["ChecksumSHA256"])


with ThreadPoolExecutor(4) as pool:
    sent = list(pool.map(send, range(1, count + 1)))
s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": sent})
listed = s3.get_object_attributes(**where, ObjectAttributes=["ObjectParts"])["ObjectParts"].get("Parts", [])
kept = {it.get("ChecksumSHA256") for it in listed} & {it["ChecksumSHA256"] for it in sent}
verdict(len(kept) < count, f"{len(kept)} of {count} parts have kept their checksums")
