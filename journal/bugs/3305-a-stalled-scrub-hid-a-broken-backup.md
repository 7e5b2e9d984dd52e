# 3305. A stalled scrub hid a broken backup

**Who found it.** `such_rot_is_not_waited_for_once_that_node_is_given_up`, which failed once on a busy machine, and in none of 40 more runs. `verify` exited 75
with "making no progress", where it should have named the broken backup.

**Cause,** going by the code. `verify` read the backups only once a status had shown trouble for 3 s. If the scrub's timeout came first, it gave up
without reading any.

**Fix.** It reads every backup before it gives up on a scrub. No test brings that order about at will.

**That guess was wrong.** The test failed again, this time after reading the backup and finding it whole. The logs showed why: the first of three nodes had been mended
before the other two rotted, so 75 was right. The set-up now freezes the three while it spoils them. No assertion has changed, and nobody else has checked that.

**Another test's set-up.** `expire_judges_again_if_the_version_that_it_was_to_keep_is_removed` made its 40 versions four at a time, and expected
the newest to be the one with the highest number. Overlapping backups are rightly kept, so it now makes them in turn. Its assertions are the same.
