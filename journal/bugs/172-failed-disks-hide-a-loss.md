# 172. Failed disks hid a loss

**How it showed.** Four drives died in nodes that stayed up, and were given up. The status had no lost blocks, and a new
backup of the same data stored nothing and could not be restored.

**Cause.** A failed disk lists its files from memory, and the survey counted them as fragments.

**Fix.** An inventory says whether its disk works, has failed but answers reads, or is dead. Writers, the margin,
urgency and releases count only disks that work. The count of lost blocks also counts those that answer reads. Repair
tries them all: refusing the inventory would have stopped the repair from disks that fail only to write.

A sibling turned up on the way. As soon as any block counted as lost, even for a moment, the map dropped all previous
owners that had been given up. A failed disk does not sweep, and so was never taken back, though repair could still read
it. Such a disk now stays in the map until its slot's owner has caught up.

**Tests.** `r20_failed_disks_that_were_given_up_are_still_repaired_from_…`,
`r6_a_backup_that_is_made_after_four_drives_have_died_…` and `r6_four_disks_that_fail_only_to_write_…`, in
`tools/sim/tests/terms/evidence.rs`.

**Cost.** A failed disk is read once for each inventory, and a survey waits up to a second for that. While four disks
have failed, backups send again what only those disks complete. The peer protocol is 7. Speed: not measured.
