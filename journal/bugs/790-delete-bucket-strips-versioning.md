# 790. `DeleteBucket` stripped the versioning of a bucket that was no longer empty

**How it showed.** A tester, on real processes, put an object twice while an empty bucket with versioning was being
deleted. Both puts were acknowledged, and then `DeleteBucket` was too. The bucket lived on through its key, without
versioning or Object Lock, and the next put freed both versions.

**Cause.** The deletion looked for keys, aborted the uploads one by one, and deleted the record without looking again. A
second look would only have narrowed the gap, and a write that had read the settings could commit after it in any case.

**Fix.** Each side acts, and then looks at the other (`crates/s3/src/bucket/mod.rs`).

- A deletion marks the record, looks for keys, and deletes the record by compare-and-swap.
- A write to a bucket that has ever had versioning reads the record again before it is acknowledged, and takes a mark
  away. If the record is gone, or is that of a newer bucket, the answer is 503. A record that is gone is written again,
  since the key has made the bucket again.
- A large put reads the settings again once its body is stored, and so gets `NoSuchBucket` with nothing written.
- Uploads are aborted after the deletion, and only while the bucket stays away. So a refusal aborts none.

A tombstone that keeps the settings was the other way. It would stay for ever, and years later a `gridvault put` under the
name would bring back a default retention that nobody can lift. [841](841-killed-put-leaves-a-bucket-without-settings.md)
added one after all, which such a `put` does not bring back.

**Tests.** The first three in `crates/gridvault/tests/grid/s3/overtaken.rs`, which hold one root request back.

**Cost.** One more lookup for each write to a bucket with versioning, and for each large put. Deleting such a bucket
takes a write, which a full grid refuses, and a second listing. Each upload that it aborts takes one more listing. If an
endpoint dies after deleting the record, the uploads are left for the sweep. An older endpoint calls a marked record
garbled. Without versioning, a small put that races with the deletion may still succeed as well: its key then keeps the
bucket, and there are no settings to lose.
