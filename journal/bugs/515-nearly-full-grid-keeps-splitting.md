# A nearly full grid split again and again to level its disks

**How it showed.** Seeds of the theme `full-disks`: five minutes after nodes were added, the grid had not come to rest.

**Cause.** A disk was heavy and no move relieved it, so the balancer split a supernode to get finer slots. The split's
copies filled some disks for a moment. Those lost their slots and went on probation, for up to a minute. The grid was
then less level than before, which called for the next split, until it had twice the supernodes that it wanted.

**Fix.** Such a split is planned only if every owner has room for a second copy of its slot. Splits for size, and for
enough slots per node, are as before.

**Test.** `r13_disks_without_room_do_not_split_just_to_be_level` in `crates/protocol/src/placement/tests/growth.rs`.

**Cost.** A nearly full grid may stay less level, by about one slot on a disk.
