# 3108. A mirror deleted a bucket that was in use

**Who found it.** An independent test of `sync`, on real processes.

**How it showed.** Clients had written to a bucket's copy. The first site deleted its empty bucket and made it anew. The mirror
followed, and one `PutObject` then freed all the second site's versions of its key.

**The cause.** With `--deletions`, a record that deletes a bucket was copied whatever the target had in it.

**The fix.** It is held back and named while the target has a version there that did not come from the source. The former record
stays too.

A second independent test broke that twice. A bucket without versioning leaves no record, so the mirror just removed the copied
one. And a held copy stayed in a bucket that was gone. The same question is now asked before a last record is removed, and a copy
counts too if it is locked, or if the source lacks it and has no tombstone.

**What is left.** A bucket's record and its objects are different keys, so a first write can land between the look and the record.

**The cost.** One listing of the bucket in each grid, when its deletion is to follow.

**The tests.** `a_mirror_deletes_no_bucket_in_which_the_second_site_has_versions_of_its_own` and
`a_mirror_deletes_no_bucket_that_has_a_held_copy`.
