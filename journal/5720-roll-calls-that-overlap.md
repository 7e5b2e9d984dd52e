# 5720. Roll calls that overlap

**Problem.** Every commit waits for a roll call of the whole grid (R10). On separate machines a typical commit took 1.3 to 4 s
([4162](4162-later-nights-on-separate-machines.md)). The code had three reasons beyond the slowest leader's answer.

1. Roll calls went one at a time. A commit waited for the rest of the one under way, and then for its own. In a failover each asked again for 2 s, and
   a last round could add a second of patience and the timeout for a silent node.
2. They were 0.6 s apart from 240 nodes on.
3. A supernode that had failed the last roll call was not asked again. So once a failover had lasted 2 s, every commit walked its tree, on the disks that
   the failover was waiting for.

| Option | Verdict |
|---|---|
| **Roll calls overlap, and a pass counts for all that began earlier** | Chosen. No message changes. |
| Ask once, and let each commit wait for later roll calls | The study tried it, with no gain. A new term is then seen only by the next whole roll call, and not within 0.1 s. |
| An older roll call stops asking when a newer has an answer | Rejected unbuilt. A disk that needs over 0.25 s fails each first round, and no second round would ever end. |
| The leaders' word in a message of its own, which waits for no disk | Not built. It saves at most 0.25 s, for twice the messages. |

**The design.** A roll call begins when the last has ended, or has lasted 0.25 s, and no sooner than 1.25 ms for each node after it, up to 0.6 s. A ledger has the
number of the latest roll call that each supernode has passed. A supernode is waited for until it has been failing for 2 s, or for 4 s if a crowd commits,
however many roll calls that spans. After that commits walk their trees, as before.

**Why P1 to P4 hold.** R10 needs, for each block, some moment after the backup asked to commit. A commit joins only a roll call that has not begun. Each pass rests on
the answers to one roll call alone, whose number is at least that of the commit's, and which therefore began later. The moments of different supernodes
may differ, as they already did when a commit waited for later roll calls.

**Cost.** Up to twice the roll calls' messages: 800 a second, where heartbeats are 1,200 at 240 nodes. A crowd's commit that has no block in a failing supernode waits up
to 4 s for it, where it waited 2 s and then walked.

**Tests.** `r10_a_pass_counts_for_earlier_roll_calls_and_for_no_later_one`, with a mutation, and the first two of `tools/sim/tests/stalls.rs`.

## What it gained

All figures are simulated, of one run each, with 12% of the nodes' time stolen and three times that at every tenth machine. In the grid of 240 nodes, five share a machine and its
pauses, and one pause in twenty lasts up to 0.8 s. That pattern was a local change of the night's example.

**By itself this change showed no gain there.** With the study's simulator, a freeze and two starved nodes, a typical commit took 2.46 s before and 2.66 s after, and the longest stall 8.2 and 8.3 s. The pauses differed
between the two runs, and the stalls came from the starved nodes, which were found late. The scenarios show what it does: a lost answer no longer costs a timeout, and a failover of 3 s no walk.

Together with [5721](bugs/5721-a-starved-nodes-terms-ended-in-turns.md) to [5724](bugs/5724-waits-for-the-node-that-had-been-replaced.md), and the common beat of the syncs:

| 240 disks, for 20 s | Longest stall, s | MB/s a disk in the second 10 s | The starved are found after, s |
|---|--:|--:|--:|
| 20 nodes; two starve. Before | 13.8 | 11 | One was not in 16 s |
| After | 4.1 | 61 | 1.5, 1.7 |
| 240 nodes; one freezes, and two starve. Before | 8.3 | 46 | Neither was in 8 s |
| After | 5.6 | 58 | 1.5, 1.9 |

With 20 nodes, collection, a kill and then a freeze, the longest stall was 3.8 s at the kill and 6.2 s at the freeze. The frozen node was down after 1.2 s, and its last term open 1.9 s later.
The rest is a backup's end: four or five steps in a row, each of which waits for the slowest of twelve machines.

On 84 real nodes of twelve disks, a roll call took 0.5 to 0.7 s, and no sound node was called slow. The heartbeats of the nearest added up to 14% of what [5722](bugs/5722-others-pauses-hid-a-starved-node.md) needs for a verdict.

**Not reproduced:** the stalls of 22 to 73 s at a freeze. In the simulator a freeze cost 3.7 to 6.2 s. 5724 has waits that can follow one another for longer, but nothing shows that they were the cause.
