# 1700. A recorded loss that is not final

At 6868933f, the random run of seed 705 had a commit refused for good, for a block that was not lost.

Two of the block's fragments had rotted. Two more lay on nodes that had just been killed, whose slots had stand-ins. Repair
found eight fragments and recorded the loss, as R6 has it do even while previous owners are silent, so that writers send
the block again. The status and readers treat such a loss as in doubt. The leader's word for a commit did not: any recorded
loss was "lost". That breaks R10, by which a client hears of a loss only when no silent disk could make up for it.

We first suspected resumed backups, 8+4, early compaction and the cheaper roll calls. The fault lay in none of them.

The leader now answers "in doubt" while repair has yet to hear, about that container, from a previous owner that has not been
given up. That is the list which the status uses. With only this change, seed 705 is the same run up to the refusal. The block
is found whole 0.4 s later, and the backup commits. A scenario in `committing.rs` has both endings: the nodes return, or are
given up.

| Other option | Why not |
|---|---|
| Record no loss while previous owners are silent | The record is what has writers heal the block, and lets repair pass over it. |
| Let the checker accept the refusal, since four fragments were away | That excuses a wait, but not a wrong and final answer. |

The cost: a backup that was open when a block was truly lost waits, perhaps until its timeout, as long as a dead previous owner
has not been given up, or repair has yet to look again at a container whose slots have previous owners. A new backup sends the
block again at once, as before.
