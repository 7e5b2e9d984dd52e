# s3-write-wipes-backup-history

*2027-01-05*

**How it showed.** Five nights of `gridvault put` made five versions of a key. One S3 put, copy or `rclone touch` of that
key answered 200 and deleted all five. So did a plain delete.

**Cause.** In a bucket without versioning, which is also what a bucket without a record is, a write or a delete removed
every version up to the newest, whoever had written it.

**Fix.** `s3/object/history.rs` tells the versions that S3 wrote from the others. If there are no others, the write
removes all in one step, as before. Otherwise it removes the null version in that step, and the rest of S3's after it. A
delete of a key with backups writes a delete marker. A version now records whether its write left it alone under its key,
so that the usual overwrite or delete needs no listing.

**Tests.** `test_without_versioning_a_write_replaces_all_that_s3_wrote_and_no_backup` and
`test_without_versioning_a_delete_frees_all_that_s3_wrote_and_hides_backups` in `crates/gridvault/tests/s3`, and
`several_null_versions_of_an_older_release_go_by_their_numbers_and_take_no_backup_along`.

**Cost.** Overwriting or deleting a key that has several versions, or an object of an older release, lists that key, and
so needs every supernode. Not measured. `Description` has a third value where it had a flag: older records read as
before, but an older endpoint takes a new object for a backup that S3 did not write, so upgrade all endpoints together.
