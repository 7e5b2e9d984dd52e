# 2069. `--read-all` never names wrong versions of a disk

**Found by** an independent test of the backups of disks. After a version with deltas it compared nothing, and began the
count of unchecked versions anew.

**Cause.** A whole backup cannot build on deltas, and the comparison was part of building on them.

**Fix.** It then compares first, and so reads the disk twice.

**Test.** `a_backup_without_deltas_still_names_the_versions_that_a_bitmap_has_spoilt`.
