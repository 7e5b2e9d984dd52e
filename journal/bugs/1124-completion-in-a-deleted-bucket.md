# 1124. A completion was acknowledged in a deleted bucket

**The problem.** A test raced `CompleteMultipartUpload` against `DeleteBucket` of a bucket with versioning, and both succeeded.
The deletion had missed the new version, and `bucket::keep` rightly failed the completion. But the deletion had also removed the
upload's record. The completion took that for the work of a rival completion, found its own object, and answered 200.

**The cure.** That answer goes through `bucket::keep` too. It costs one lookup, on a repeated completion only.

| A version is acknowledged by | Calls `keep` in |
|---|---|
| A put, a copy, a delete marker, a first completion | `Draft::commit_announced` |
| A completion that finds a rival's claim fulfilled | `complete_once` |
| A completion that finds no record | `complete_once`; this one did not |

Tags, holds and retentions make no version, and parts are aborted with their bucket, so those need no check. Passing the first
error on would have mended this race alone: a second completion that reads the settings early reaches the same branch.

**A second case, mended later.** If the bucket was made again, a repeated completion was acknowledged with the lock that the
old bucket had given it: `keep` compared the bucket with the settings that the *retry* had read. An object now records, beside
its upload's id, the incarnation of the bucket that it was made in, and `keep` gets that. Comparing the object's time with the
bucket's would have needed no record, but the one is the grid's clock and the other an endpoint's.

**Test.** `a_completion_that_outlasts_its_bucket_and_its_record_is_not_acknowledged` in
`crates/gridvault/tests/grid/s3/overtaken.rs` stalls both requests. Without the cure it gets 200 and a version's id.
