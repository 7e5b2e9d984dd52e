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
