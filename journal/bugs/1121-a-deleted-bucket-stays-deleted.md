# 1121. A deleted bucket stays deleted

This overturns the fix of [841](841-killed-put-leaves-a-bucket-without-settings.md), and ends what
[927](927-planted-tree-stalls-backups-during-a-loss.md) left open.

**The problem.** A key beside a bucket's tombstone brought the old settings back if its metadata was an S3 object's. Any
token can write that metadata, so an `append` token could revive a default retention that locked other people's objects.

| Option | Why not |
|---|---|
| Sign the metadata | Old objects have no signature, and the endpoint would need a key of its own for it |
| Let any key make a plain bucket of a tombstone | That is 841 again: a late put's retry is acknowledged without its lock |
| **A tombstone means `NoSuchBucket` until `CreateBucket`** | Chosen |

The late put's retry is refused, so nothing is acknowledged unprotected. No request has to settle a tombstone any more, and
readers and writers ask the same question, which also makes [921](921-tombstone-makes-s3-reads-need-a-write.md) needless.

**Cost.** After `DeleteBucket` of a bucket with versioning, S3 does not show what `gridvault put` writes under its name until
the bucket is made again. Each read and listing looks the record up, and so needs that supernode too.

**Tests.** `no_key_brings_a_deleted_bucket_back_and_one_that_is_made_anew_inherits_nothing` and
`a_write_that_outlasts_its_bucket_is_not_acknowledged_and_nor_is_its_retry` in `crates/gridvault/tests/grid/s3/overtaken.rs`.
