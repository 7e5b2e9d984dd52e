# retried-null-delete-deletes-another

*2027-01-05*

**How it showed.** An `append` token wrote an object three times in a bucket without versioning. A deletion of the
version `null`, sent three times as a retrying client would, deleted all three.

**Cause.** All three were written as null, and the id meant the newest of them, so it passed on with each deletion.

**Fix.** A write is null only if it removes the earlier null version in the same step, or there is none, and it commits
by compare-and-swap on the version that it saw. Any other write gets a number, in its reply too. Several null versions
that an older release has left are listed by number, and a deletion of `null` among them is refused.

**Tests.** `test_a_deletion_by_id_that_is_sent_again_deletes_no_other_version` in `crates/gridvault/tests/s3`, and
`several_null_versions_of_an_older_release_go_by_their_numbers_and_take_no_backup_along`.

**Cost.** An `append` token's overwrite first tries the key as new, so it takes one more lookup and one refused root
request, which counts against its `--room`. Not measured.
