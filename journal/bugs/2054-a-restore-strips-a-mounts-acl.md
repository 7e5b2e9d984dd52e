# 2054. A restore strips a mount's ACL

**Found by** an independent test of the backup client. After `backup -x`, a restore in place removed the ACL from the
top of a mounted file system, whose mask became its group's rights.

**Cause.** A mount that is not entered is stored with its mode, and without attributes, since it may hang.

**Fix.** A restore leaves a mounted file system that is in use alone where the backup has an empty directory, which also
covers versions that are stored already. A new, empty one still gets the mode, as `/tmp` needs. The stored mode gives
the group only what everybody has. A mark in the catalog was rejected: 0.2.0 would refuse every backup of the packaged
job.

**Test.** `a_restore_opens_no_file_system_that_the_backup_did_not_enter`.

**An independent test of the fix** found that the narrowed mode was given to the very mount that it came from, if that
was empty. Such a mount is left alone too.
