# 2556. The margin of mixed parities was one too low

**Left open by** [1520](1520-eight-and-four.md). A supernode has 8+4 data, loses a peer, and then gets 9+3 data on 12 disks. It can lose three more, and the margin said two.

**Cause.** A survey reads no index entry, so it took every container to have the supernode's least parity.

**Fix.** If a supernode has both parities and its containers differ in their fragments, the survey reads the index, and names the spreads that hold no 9+3 block. Only the
margin and `node forget` go by that. A count in each container would need no pass, but would change checkpoints and need a migration.

**Test.** `the_margin_asks_only_eight_fragments_of_containers_that_have_no_other_parity`. **Cost.** A pass over the index for each survey of such a supernode, until it is repaired.

**Slots in mid-move are no bug.** Until a term has a survey, a slot that moves between two racks counts against both ([1082](1082-the-margin-while-slots-move.md)). Old blocks need the one and new blocks
the other, and moves that began in different terms can leave blocks with any mixture. So the figure may be the true one, and only the survey can show that it is not.
Likewise `node forget` wants its flag if four peers are gone and a fifth slot is half way through a move ([1521](1521-forgetting-four.md)). A peer that has not caught up counts as down (P1).
