# 5108. A domain's lock broke S3's clients

**Who found it.** A provider's week by the manual, and tests of S3, both on real processes.

| How it showed under `--lock-for` | Cause | Fix |
|---|---|---|
| restic could not delete its lock file, and `rclone sync` failed | Without versioning a delete really deletes | It hides a locked object behind a marker |
| Overwritten objects stayed for ever | A write freed all older versions or none | It frees those that are not locked. The hourly pass frees what came locked and lies under a writer's version or marker. |
| One older lock kept a lifecycle rule from ending an object | The same | The rule hides it |
| No retention in governance mode could be added or lengthened | The lock was taken for one in compliance mode | A longer one is allowed over a lock that is only the domain's |

`put` into a bucket still gets none of the bucket's default retention, since only the endpoint reads a bucket's record. The manual now says so.

**The tests** are in `crates/gridvault/tests/grid/s3/locked.rs`.
