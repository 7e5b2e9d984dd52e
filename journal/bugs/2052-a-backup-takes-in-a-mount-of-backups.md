# 2052. A backup takes in a mount of backups

**Found by** an independent test that tried what has bitten other backup tools' users. Sealed versions were copied into
a plain backup, which grew 2.6 times a night.

**Cause.** The scan entered any file system.

**Fix.** A FUSE mount whose source is `gridvault` is stored empty, with a warning, unless the top lies in it. The table
of mounts is read when the scan comes to it, and not at the scan's start.

**Test.** `a_mount_of_backups_is_left_out_unless_it_is_what_is_backed_up`.

**An independent test of the fix** found that another user's mount, which cannot be looked at, made the version
incomplete. It is now known by its number.
