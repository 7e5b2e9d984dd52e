# 5014. The margin of writes was too high

**Found by:** Tests of the storage core and of a provider's operations, on real processes.

**How it showed.** The status allowed three failures, or a host's, at 75 to 78% full. Their repair filled the other disks, and
every backup was refused. It also counted a node that only the coordinator could not reach.

**Cause.** The margin counted the nodes that were not full just then. Repair could take more of a disk than backups may.

**Fix.** `status/room.rs` counts a failure only if the other nodes could hold all data within R12, and only nodes that a
coordinator probes. Repair that is not critical leaves backups 3% of a disk.

**Tests:** The two tests `the_margin_of_writes_…` in `placement/tests/failures.rs`, and
`r13_a_repair_that_cannot_end_leaves_backups_their_room_and_the_margin_of_writes_foresees_it`.
