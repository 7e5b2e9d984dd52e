# 2053. A mount passes off a plain version

**Found by** an independent test of the backup client. Under `mount --secret`, an empty plain version was read with no
error.

**Cause.** Only reads checked the seal, and an empty file has none.

**Fix.** Every lookup of a version checks it.

**Test.** `a_mount_with_a_secret_shows_no_plain_version_however_empty`.
