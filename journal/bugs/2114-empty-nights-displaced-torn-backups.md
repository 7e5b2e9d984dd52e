# 2114. Nights without a mount displaced every torn backup

**Found by** an independent test of [2100](2100-a-distrusted-backup-displaced-the-sound-one.md)'s cure, which had caused it.

**How it showed.** A server with one file that always changes had only distrusted versions. A few nights with its data mount missing
then displaced all that had the data. In 0.2.0 the torn versions had counted as good, and had stayed.

**Cause.** All versions that were not good had one grade, and displaced one another.

**Fix.** A grade is a set of flaws, and a version displaces only those that have each of its own. An empty directory has all the
flaws of one that lacks a mount, and that has all those of a torn or an incomplete one. A ladder of grades lost: a torn backup and
an incomplete one may each have the only sound copy of some file.

**Test.** `a_worse_night_does_not_displace_a_backup_that_is_merely_torn_or_incomplete`.

**Cost.** A series without good versions may keep a policy's worth of each grade.
