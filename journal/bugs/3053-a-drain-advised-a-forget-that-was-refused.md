# 3053. A drain advised a `node forget` that would be refused

**Who found it.** An independent test on real processes.

**How it showed.** While blocks were lost, `node drain` said to stop the node and forget it. `node forget` refused.

**The cause.** Both verdicts were right, and the advice was wrong. The node had handed over all that it had. But once it
is stopped, nothing shows that, and while any block cannot be read, `node forget` refuses every node (R20). To remember
the proof in the map would take a new format, and the new owner's copy may rot afterwards.

**The fix.** The drain says what must come first: healing or removing the broken backups, or `gc` for the remains of
interrupted writes. Until then the operator is to keep the disks.

**The test.** `a_drain_beside_lost_blocks_says_what_must_come_before_the_node_is_forgotten`.
