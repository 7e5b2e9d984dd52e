# 921. A deleted bucket's tombstone made S3 reads wait for a write

**How it showed.** A tester, on real processes, deleted a bucket with versioning, made it again with `gridvault put`, and killed one
node of 12. `HeadBucket`, an empty listing and a `GetObject` of an absent key then gave 503 after 52 s.

**Cause.** Since [841](841-killed-put-leaves-a-bucket-without-settings.md), whoever found a tombstone beside a key replaced or deleted
it before answering, even a reader.

**Fix.** Only a request that may add or delete a version, or change the settings, does so. Any other works out the same settings, and
writes nothing.

**Test.** `a_bucket_that_a_key_has_made_again_is_read_while_the_grid_takes_no_write` in `crates/gridvault/tests/grid/s3/overtaken.rs`,
for a key of `gridvault put` and for that of a late write.

**Cost.** Until the first write through S3, each look at such a bucket takes a listing, as for any bucket without a record.
