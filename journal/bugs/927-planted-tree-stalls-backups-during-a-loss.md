# 927. While a loss was suspected, planted versions held up a key's backups

**How it showed.** A tester, on real processes, planted 32 locked versions of a key with an `append` token, each a repeated leaf under 24 pointer
blocks. Once four nodes were lost, a `put` of 64 MiB to that key had not ended after 90 s.

**Cause.** To heal earlier versions, a backup lists their leaves near each batch. That was bounded in leaves, but not in pointer blocks.

**Fix.** A version with over 4,096 pointer blocks near one batch is dropped for the rest of the backup. An honest one has some tens.

**Test.** `a_planted_version_of_endless_pointer_blocks_does_not_hold_up_a_backup_during_a_loss` in `crates/client/tests/backups/bases.rs`.

**Cost.** Such a version is not healed. One that stays just under the limit still costs some tens of reads for each batch.

The same tester found two sentences of `docs/security.md` about the audit log too strong, and they are corrected. Nor can the tombstone of
[841](841-killed-put-leaves-a-bucket-without-settings.md) tell an S3 object from a root whose writer has forged that metadata. Such a key brings
the bucket's old settings back, with any default retention. That is still open: no fix was tried. The expected failure is
`tools/known-issues/client/forged-s3-metadata-revives-a-bucket.sh`.
