# 3522. A full disk in a level grid stayed full

**Who found it.** The simulator: `r20_disks_with_rot_give_up_all_files_but_those_with_lost_blocks` failed after unrelated changes, and then with one other seed of 24.

**How it showed.** A full grid with lost blocks got six more nodes. All moves ended with one disk still full, and no backup was taken again.

**Cause.** The balancer levels shares, and that disk had six slots, as five others had. It was full sooner than they were, since slots differ in size, and what a disk has once preallocated never
comes back. No disk was empty enough to stand in for it, and a split would have wasted the room that was left.

**Fix.** Once nothing else is planned, a full disk gives its smallest slot to any disk that has room for it. It cannot take that back, since it has no such room. The scenario then passed with 48 seeds of 48.

**Test.** `a_full_disk_in_a_level_grid_gives_one_slot_to_a_disk_that_has_room_if_there_is_one`.

**A neighbouring test was wrong.** `r13_other_repairs_leave_room…` demanded that no container stay at nine fragments, and failed for 3 seeds of 32, with or without this fix. In the one that was traced, all
three stand-ins of a supernode were too full for its container before any repair. The test now demands that they lack the room and that no other repair has taken it, and that two of its four seeds leave no such container. One seed of 32 still fails
that, which is the cost that [505](505-full-grid-leaves-no-fragment-to-spare.md) names.
