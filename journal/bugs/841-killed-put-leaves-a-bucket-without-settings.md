# 841. A late put whose endpoint was killed brought its bucket back without settings

**How it showed.** A tester, on real processes, deleted an empty bucket with Object Lock while a put was under way, and killed
that put's endpoint as it committed. In 37 of 40 tries the client's retry got 200, with no version id and no default
retention, and the next put freed it.

**Cause.** The put's key makes the bucket again. Since [790](790-delete-bucket-strips-versioning.md) its endpoint then writes
the record again, but until then the settings were only in that endpoint's memory.

**Fix.** A bucket with versioning leaves a tombstone with its settings in the place of its record. Alone, that is no bucket. Whoever
finds it beside a key settles the matter by compare-and-swap, before anything else is written:

- If S3 wrote the first key, that was a late write, since no write begins in a deleted bucket. The settings come back.
- If another program did, the tombstone is deleted. So a `gridvault put` brings no old retention back, which was 790's
  objection to a tombstone.

**Tests.** `the_key_of_a_late_write_brings_the_settings_back_without_its_endpoint` and
`a_deleted_bucket_is_gone_and_one_that_is_made_anew_inherits_nothing` in `crates/gridvault/tests/grid/s3/overtaken.rs`. The
first test there holds back a deletion's last step, which it now knows by the tombstone.

**Cost.** One empty root stays for each deleted bucket that had versioning, until its name is used again. It counts towards
the quota of the token that deleted the bucket, and `ListBuckets` passes over it. An older endpoint calls it garbled. Old records
are read as before. Readers too had to wait for a write, until [921](921-tombstone-makes-s3-reads-need-a-write.md).
