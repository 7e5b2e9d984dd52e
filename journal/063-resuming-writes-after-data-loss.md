# Resuming writes on twelve nodes after data loss

*2027-01-04*

**The problem.** Random stories gave up four to eight nodes amid drains, splits and rounds, brought the grid back to 12
nodes as the runbook says, and backed up again. One of 500 could never write. A slot had been moving when the nodes
died. Its owner could not catch up, since containers that are out of reach are not filled, so its former stayed in the
map, and R12 barred that node from the slots that had been given up. Only healing would have dropped the former, and
healing needs 12 peers. A node that returns after its stand-in has taken over leaves the same knot, and that is the
story `twelve_nodes_take_backups_after_a_loss_though_one_is_a_former`. A thirteenth node would have undone it, but
nothing said so.

**The change.** A former whose owner has caught up could already be the twelfth peer, as a last resort. Now any former
of a slot with a serving owner can, if the survey finds lost blocks and the slot to be filled has been given up.
Dropping the formers instead was rejected: they may hold fragments that matter if a node does come back.

**Why the promises hold.** The former stays in the map under its old slot, so nothing is released. New blocks go to 12
owners on 12 nodes. An old block may for a while have two fragments on that node, but one of them is in place of none,
and its old slot counts as behind until that one's owner has caught up.

**Left as it is.** It takes a survey, and so nine peers. With four such formers in one supernode, another node must be
added.

## A loss that was not counted

The same review found a hole in R10. A block is acknowledged in a term's last batch, and four of its holders, the leader
among them, are then destroyed and given up. The next leader has it as unconfirmed, and cannot read it. That was taken
to show that it had never been acknowledged, unless something already counted it. So its parent stayed a hit, and the
status said that nothing was lost.

The argument holds only while at most three holders are gone. A term that begins with more than three given up now
records such blocks as lost. That may count a block that nobody was ever told of, until it is collected. That left a
gap, which [the seeds then found](065-bugs-found-by-new-seeds.md).

Closing that gap blinded this rule's story: the survey now counts an undecided block as lost too, so the story passed
with the rule removed. Only its mutation showed it. Without the rule the block is never decided and all 4 formers stay
in the map; with it none does. The story now checks that as well.
