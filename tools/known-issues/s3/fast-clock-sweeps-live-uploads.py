#!/usr/bin/env python3
"""An idle endpoint whose clock is ahead deletes the uploads that are under way through other endpoints. Needs faketime."""
import sys, time

sys.dont_write_bytecode = True
from s3lib import main


def test(grid):
    s3 = grid.s3.boto()
    s3.create_bucket(Bucket="demo")
    id = s3.create_multipart_upload(Bucket="demo", Key="a")["UploadId"]
    # 40 s in the place of 7 days only makes it sweep sooner: within 10 s and not within an hour.
    grid.endpoint("--abandon-after", "40s", clock="+8d")
    for number in range(1, 26):
        answer = grid.s3.call("PUT", f"/demo/a?partNumber={number}&uploadId={id}", b"part")
        if answer.status != 200:
            break
        time.sleep(1)
    left = len(grid.roots(".gridvault/s3/parts/"))
    return answer.status != 200, f"with a part each second, part {number} got {answer.status}, and {left} parts are left"


main(test)
