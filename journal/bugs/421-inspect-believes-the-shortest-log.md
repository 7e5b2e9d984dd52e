# `inspect` believed the shortest log

*2027-01-05*

**How it showed.** The newest backup had lost four fragments of each block. With one byte flipped in a fifth disk's log,
`inspect` did not see that backup, and exited with 0.

**Cause.** It took the shortest log for the truth, but a log that has rotted or is an old copy looks short.

**Fix.** It takes the longest log on any disk, as a failover does. Blocks of a last batch that some log lacks are counted
only if a root reaches them. It complains of an owner's log that is further behind, or that goes on after its last good
frame.

**Siblings.** A split whose children had no logs yet showed no roots; the parent's log is now read. Disks of two grids, or
in another format, are refused. Copies of one disk get a complaint. The fragments on a disk without an identity count as
readable. The map is chosen by its lineage, as in a rebuild, and not by its version.

**Tests.** `inspecting::a_log_that_is_old_or_corrupt_hides_no_backup`,
`inspecting::disks_of_another_grid_and_copies_of_disks_are_pointed_out`, and the scenario
`inspect_finds_the_blocks_of_a_split_whose_children_have_no_logs_yet`.

**Cost.** Each log is read about twice as often (not measured).

**Attacked.** It held with disks that were in use, named twice, too few, read-only, forbidden or without an identity. With
no log at all, its message [was too mild](461-defaults-that-passed-for-answers.md).
