# 5419. A routine sync back undid every deletion

**How it showed.** Found by a test of two sites on real processes. A sync back returned an S3 delete marker that had
been removed, and so hid its object again. It also filled a quota with replaced versions, before the one backup that it
was run for.

**Cause.** It returned all that the first site lacked, whether that was lost or deleted.

**Fix.** A version with a tombstone returns only with `--again`. The sync counts the others. See journal 5401.

**Test.** `a_sync_back_brings_home_what_the_standby_took_and_what_was_deleted_only_if_asked`.
