# Write stalls during expansion

*2027-01-04*

## The problem

`scripts/disturb --scenarios upheaval` had stalled for 5.9 s while half-split supernodes were rewritten. We suspected
the one disk that all the nodes share. Sampling the nodes' kernel stacks showed that disk saturated during such a stall
(5.1 s, on a busy machine), but also led us to three waits of our own making.

1. **The coordinator planned inside its loop.** We saw moves begin only every few seconds with 1,800 of them planned.
   Each step took nearly a second, and so judged by heartbeats that were by then too old to stake anything on: no term
   could be ended, for a move *or for a death*. We had only ever timed the plan of a balanced grid. It is now made
   beside the loop, and looks closely only at a slot that would be the best so far, which gives the very same moves
   (7883c1b). Every `status` makes one too.

   | `map_cost`: a sixth more nodes, 4,096 supernodes | Before | After |
   |---|---|---|
   | 240 nodes of one disk | 5.7 s | 0.47 s |
   | 240 nodes of four | 1.0 s | 0.29 s |

2. **Commits waited for the journal's flush.** A file is deleted only once the journal is empty of it, which takes a new
   segment, which waited for the flush of the last: a sync of a file or two for every slot, one after another. After a
   split or a move files are deleted all the time. Now the deletion waits, and commits do not (9f24ab4).
3. **New terms waited for deletions.** A sweep held the disk's lock on claims through that same flush, and a new
   leader's first look at the disk needs it.

The second and third were found by reading, and the three were not timed apart. Together, on an idle machine with
`--scale 0.4`, in turn:

| | Longest stall, s | Backups made meanwhile |
|---|---|---|
| Before (e2dec18) | 3.25, 1.95; a third run was stopped unfinished after 105 s | 3,648; 2,944 |
| After (5757e21) | 1.28, 0.88, 1.19 | 4,224; 4,928; 5,120 |

On the busy machine one run after the first change stalled for 5.1 s, and one after all three for 2.5 s.

## Splits and advances in a large supernode

Both looked at every block while writers waited (1f92d2d).

- **An advance** looked for the dead and repacked a quarter of the shards. Now it reads only pages that have a condemned
  row, and each later batch repacks one shard. What is left at the next advance is done then, since such a chain is
  hardly written to.
- **A split's child** is counted in 16 parts, on as many cores as there are. Counting both halves all along would remove
  the wait, but would put five more numbers into every container; it was not built.

| `index_cost`, 20 million blocks; one run each, on a busy machine | Before | After |
|---|---|---|
| Each of the six advances after a first night | 2.1 to 3.3 s | 2 ms at most |
| Each of the next 4,900 batches, extra | | 0.16 to 0.44 ms |
| Counting a child | 2.2 s | 0.20 s on 16 threads; 2.6 s on one |

An advance that kills much still takes time for each block that it kills, and a node with one core still waits for the
whole count.
