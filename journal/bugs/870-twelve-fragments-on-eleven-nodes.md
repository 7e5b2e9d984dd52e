# 870. Twelve fragments were left on eleven nodes

**How it showed.** The random runs found it: seed 890 at 601a9178, on file systems that were kept full. No node had been
harmed, and yet the map named only 11 nodes for the 12 fragments of a block. No data was lost.

**Cause.** By the exception in R12, a previous owner of slot 7 stood in for slot 11. It caught up there while the owner of
slot 7, whose disk was full, had not. The coordinator judged each slot alone, and dropped the previous owner of slot 11,
which had the only fragment on a twelfth node. Repair usually fills the two slots in the other order, but not if a block has
none to spare, or if the disk with the old slot is failed or silent. Which of those it was in this run was not established.

**Fix.** A slot keeps its previous owners while its owner's node is a previous owner of a slot that has not caught up. Nothing
waits for that drop in turn, so there is no ring.

**Tests.** `r12_a_previous_owner_stays_while_its_successor_has_yet_to_pass_on_another_slot`, and the mutation
`r12-drop-the-twelfth-node`.

**Cost.** None unless a node holds two slots. Then the old copy takes its space for longer. No format changes.
