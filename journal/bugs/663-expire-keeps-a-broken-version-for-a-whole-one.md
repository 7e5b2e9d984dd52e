# `expire` deleted a whole version for one that had lost blocks

*2027-01-05*

**How it showed.** Four nodes were lost, and with them blocks of the newest version. `expire --keep-last 1` kept that, and
deleted the older one, which was whole.

**Cause.** Only the catalogs of small directories were read before a version counted as good.

**Fix.** While the grid suspects a loss, `expire` verifies each version that it keeps of a series in which anything would
expire. A broken one is treated as incomplete, with a warning. If it cannot tell, it deletes nothing.

**Test.** `failed_backups::a_version_that_has_lost_blocks_is_never_the_one_to_keep`.

**Cost.** During that time, `expire` reads all those versions (not measured), and exits 75 if one is out of reach. `rm` works
as before. A loss that no read or scrub has come upon yet is not suspected.
