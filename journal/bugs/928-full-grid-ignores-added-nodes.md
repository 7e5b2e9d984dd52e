# 928. A full grid that had lost three nodes did not use those that were added (partly open)

**How it showed.** A tester, on real processes, filled 14 nodes, replaced three that had died, and added six more when repair lacked room. In
2 of 3 runs the grid was still degraded 90 s later, and took no backup. No data was lost. `expire` and `gc` got it out at once.

**Causes.**

1. The dead nodes' slots go to disks that become full. A full owner was left to the balancer while more than three are nearly full and any
   slot is moving. But the balancer leaves a supernode alone until it is whole, and a slot on a full disk moves for ever.
2. A full owner that is replaced was expected back. For `--rebuild-after`, ten minutes, its stand-in was not filled, and no slot of the
   supernode moved. With more than three full owners, stand-ins cannot bring writes back either. This is why a first attempt, which mended only
   the first cause, gave the new nodes slots but no data. The simulator's full grids wait for 2 s, and so showed nothing.

**Fix.** A full owner whose slot is still being filled is replaced even while the grid rebalances, and for good. Any full owner that is replaced
while more than three are full is replaced for good too. It stays a previous owner until the slot is whole, and the new owner must have room, as
before. A supernode that may have lost blocks keeps the old rules.

**Tests.** `r13_a_repair_that_lacks_room_goes_on_once_nodes_are_added` in `tools/sim/tests/full.rs`, whose grid would wait for an hour. Like steps
failed with 6 of 6 seeds before, and it passes with 12 of 12. The test beside it shows that a grid that gets no more nodes comes to rest.
`r13_a_slot_that_is_stuck_on_a_full_disk…` in `crates/protocol/src/placement/tests/failures.rs` has the first cause alone. The
mutations are `r13-a-slot-stays-stranded-on-a-full-disk` and `r13-many-full-owners-are-expected-back`.

**Cost.** If other programs fill four disks of a supernode for a moment, or one to which a slot is moving, slots are copied that could have
waited.

**What is left.** A supernode with up to three full owners still gets stand-ins, since they bring writes back at once, and its moves then wait
for `--rebuild-after`. With the tester's steps, 4 of 4 runs took a backup and could lose three nodes, but 3 of them still said `degraded` after
90 s. With `--rebuild-after 45s`, 3 of 3 settled. `tools/known-issues/operations/full-grid-ignores-added-nodes.py` is expected to fail for that.
