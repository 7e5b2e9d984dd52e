# 2258. A grid with broken backups called itself healthy

**Found by** an independent test of the known issues. After `supernode abandon`, all seven versions were broken, and the status said "healthy, settled".

**Cause.** Health went by the blocks in the indexes, and an abandoned supernode's are in none.

**Fix.** The map records whether the last round missed a block, and the status is `unavailable` while it did. The supernodes' own health, the margin and
`settled` stay as they were, since no repair is due. `lacks_abandoned_blocks` would not do for this: it stays set for some epochs after any abandonment.

**Test.** `r22_the_status_is_unavailable_for_as_long_as_a_version_lacks_an_abandoned_block`. The other scenarios of abandonment waited for a healthy grid
while they had broken versions. They now wait for a settled one whose supernodes are all healthy.

**Cost.** After the last broken version is healed or removed, the status changes only with the next round, or with `gc`.

An independent test of this fix found that `node roll` then refused to begin. It now goes by the supernodes' health.
