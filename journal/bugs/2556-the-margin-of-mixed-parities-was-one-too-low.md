# 2556. The margin of mixed parities was one too low

**Left open by** [1520](../1520-eight-and-four.md). A supernode has 8+4 data, loses a peer, and then gets 9+3 data on 12 disks. It can lose three more, and the margin said two.

**Cause.** A survey reads no index entry, so it took every container to have the supernode's least parity.

**An attempt that failed.** If a supernode had both parities and its containers differed in their fragments, the survey read the index, and named the spreads that held no 9+3
data. That gave three. But the simulator's check of the margin then failed: in a mixed supernode it counts nine fragments for each block without data, and the 8+4 container had such a
pointer block. To count those as 9+3 would leave the old figure for any container with a pointer block, and to ease the check would weaken a fault test. So the commit "status: ask only
eight fragments of containers that have no 9+3 block" was undone.

**Open.** It errs on the safe side, until the repair ends. A cure must first settle what a pointer block needs.
`the_margin_asks_only_eight_fragments_of_containers_that_have_no_other_parity` is expected to fail.

**Slots in mid-move are no bug.** Until a term has a survey, a slot that moves between two racks counts against both ([1082](1082-the-margin-while-slots-move.md)). Old blocks need the one and new blocks
the other, and moves that began in different terms can leave blocks with any mixture. So the figure may be the true one, and only the survey can show that it is not.
Likewise `node forget` wants its flag if four peers are gone and a fifth slot is half way through a move ([1521](../1521-forgetting-four.md)). A peer that has not caught up counts as down (P1).
