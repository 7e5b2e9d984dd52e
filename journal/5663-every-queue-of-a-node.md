# 5663. Every queue of a node

**The question.** After [5660](bugs/5660-lookups-that-timed-out-stayed-in-the-disks-queue.md): where else does work pile up, or go on when its caller has left? A request runs to its end
at its receiver, whatever becomes of the caller, and each lane bounds only how many do. So each kind needs a bound before the disk, and a time limit no longer than its caller's.
The table comes from reading the code.

| Work | Its bound | If its caller has left |
|---|---|---|
| A leader's lookups | 256 wait, and 2 run on a hard disk. **Was 8 for each leader, and no bound after a timeout.** | It waits 2 s at most, and keeps its turn at the disk. |
| Peers' searches | The same two turns | Turned away after 0.5 s. **It waited 2 s for a caller that waits one.** |
| Clients' fragments | 64 wait, and 4 large and 8 small ones run | Answered after 2 s, and forgotten unless asked again |
| Copies for repair and moves | 128 on the lane, and one turn on a busy hard disk | Dropped after the caller's 20 s. **It [waited on, and spent the budget](bugs/5664-abandoned-copies-spent-the-budget.md).** |
| Logs and runs for a peer that catches up; answers without a leader | 48 turns | It waits 2 s at most, and keeps its turn. |
| Batches | One for each chain; 1,024 commits for each disk | A repeat waits 2 s for the chain's lock. |
| Attestations and roll calls | 256 places, which share one read | They keep their places. |
| Fills, checks of logs, self-surveys | One for each file, chain or disk | They go on, and a repeat only asks how far they are. |
| Pieces of checkpoints | One for each chain, and up to 15 repeats, 10 s apart | A repeat writes the same bytes. |
| Pulls of a round | They share the reads of spilled pages, in the turns of background work. | The caller's time doubles. |
| Walks and clients' reads | The gateway's window for reads | They end with their call. |

**Not done.** No message carries a deadline, and none cancels a call. Either would be a change of format, and would save at most one wait of 2 s for each request above. A copy that is given up after 2 s,
because decoding is quicker, is still read if its turn comes within 20 s. Jobs that change files always run.

Twelve reads of clients' fragments can still be ahead of a commit. Beside 150 restores from very slow simulated disks, one disk's commits took 2.3 s. Fewer at once would take from a restore's share of
a night, which only the benchmark measures, so I left them.

**Overload, simulated.** On 32 disks at 59 MB/s each, all clients were let loose for 20 s. The grid bore 196 and 217 MB/s a disk. No disk had over ten jobs, no term ended, and the longest stall was 3.6 s.
Ten seconds after the load fell, commits were as quick as before.
