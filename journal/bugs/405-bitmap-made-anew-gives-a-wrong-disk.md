# A bitmap that was made anew gave a wrong disk

*2027-01-05*

**How it showed.** A bitmap was removed and made again under its name. `put --bitmap` missed the writes before that, and
exited 0. It also took one name for any number of checkpoints, which invites just that whenever a backup fails.

**Cause.** NBD tells a bitmap's name, and not when it began.

**Fix.** A checkpoint whose name an earlier version of the disk has is marked as reused, and a bitmap of that name is not
believed. Nor is one that has the name of the new checkpoint. To refuse such a put would have been worse: the bitmap has
been made anew by then, and the next night would have believed the older version.

**Test.** `disks::a_name_that_is_given_to_two_checkpoints_is_never_believed`.

**Cost.** A listing of the key's versions for each `--checkpoint`, and a full read each night for a name that is reused.

**Still open,** if no `put` has heard of the second bitmap. No client can notice that. Take one disk that has not changed,
and another with one block written before its bitmap was made anew. The server gives the same answer about both to every
request, except a read of that block, which may be any. So a client that is always right reads all blocks, and that is
`put` without `--bitmap`. The tools do not let a client write a mark into the bitmap, since the export is read-only.

A tester, on real processes, found that it was also so once the version that was marked as reused had been deleted, or if the name
was used again under another key. See [900](900-bitmap-guesses-which-keys-are-one-disk.md).
