#!/usr/bin/python3
"""Wrong: a bucket has Object Lock, with a default retention of 30 days in compliance mode. `gridvault put` stores an object in it, with
exit 0 and no warning. S3 lists it as any other, but it has no lock, and a `write` token deletes it at once.
Right: it gets the bucket's retention, or `put` refuses or warns.
CONTROL=1 writes it through S3. Needs boto3."""

from grid import CONTROL, Grid, endpoint, refusal, s3_client, say, tenant, verdict

grid = Grid()
token = tenant(grid)
s3 = s3_client(grid, endpoint(grid, "s1"), *token)
s3.create_bucket(Bucket="worm", ObjectLockEnabledForBucket=True)
rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 30}}
s3.put_object_lock_configuration(Bucket="worm", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})
if CONTROL:
    s3.put_object(Bucket="worm", Key="db", Body=b"dump\n")
else:
    done = grid.show(*token, "put", "worm/db", "--", "echo", "dump")
    if done.returncode or b"warning" in done.stderr:
        verdict(False, "put has said so")
version = s3.head_object(Bucket="worm", Key="db")["VersionId"]
say("DELETE:", refusal(s3.delete_object, Bucket="worm", Key="db", VersionId=version) or "204")
gone = grid.run(*token, "get", "worm/db").stdout != b"dump\n"
verdict(gone, "the object is " + ("gone" if gone else "still there"))
