# 2158. Sync overwrote annotations that were not its own

**Who found it.** An independent test of the cures of 2152 to 2155, on real processes.

**How it showed.** A copy under a copied legal hold lost the governance retention that the second site had added. And a
sync back reverted the tags and the hold of a version that it had once returned.

**The cause.** The annotation followed whenever the hold did not get shorter, and a returned version counted as any
copy.

**The fix.** An own hold keeps its annotation, and a grid takes neither for its own versions. To merge annotations would
need `sync` to understand S3's. So tags do not follow to a copy that has a hold of its own.

**The test.** `a_sync_overwrites_the_annotation_neither_of_an_own_hold_nor_of_a_returned_version`.
