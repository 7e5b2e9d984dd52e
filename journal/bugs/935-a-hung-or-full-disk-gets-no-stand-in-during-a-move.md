# 935. A hung or full disk got no stand-in while a slot moved

**How it showed.** Found by a tester, on real processes. Slots were moving to a thirteenth node when one other disk was frozen,
and all backups failed until the move had ended. Worse, if the new node's disk hung or filled up while the node that it
relieved stood in for a third, the two moves waited for each other for ever. Twelve sound nodes were up. No data was lost.

**Cause.** The only spare node was a previous owner. R12's exception, which lets it take a second slot, was made only for
owners that are down.

**Fix.** It is also made for an owner that hangs, is cut off or is full, if no such owner and no dead one is then left. The
stand-in must be as fit as any other for such a disk. The old owner stays a previous owner, and the order of fills and the rule
of 870 apply as before, so each block keeps its fragments on 12 nodes. An owner that is merely slow stays. So does a full one
while three other slots are behind, which has been mended since ([950](950-a-full-disk-stops-backups-while-three-slots-catch-up.md)).

**Tests.** `r12_a_previous_owner_stands_in_for_a_disk_that_hangs_or_is_full` and `r12_two_moves_do_not_wait_for_ever…` in
`tools/sim/tests/terms/sparing.rs`, which also restore without three nodes; `r12_a_previous_owner_takes_a_second_slot_only…`;
and the mutation `r12-no-previous-owner-relieves-a-blocking-disk`.

**Cost.** A node holds two slots in more cases, and old copies then take their space for longer. No format changes.
