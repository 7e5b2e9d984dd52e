# 1881. Handovers in a growing grid, and what a kill costs

**Problem.** In [1664](1664-240-machines.md) a kill added 4.7 s to the longest stall, and growth by a sixth 14 s. The coordinator allowed half as many planned changes at once as there are nodes,
so each node took part in six. But all clients had started at once, and saturated the machines.

**The question.** What do the same faults cost 216 nodes that have room, and what does pacing gain? 84 machines of two cores answer that.

**Changed.** At most 12 planned changes, and one more for each 32 nodes, are under way at once. Grids of up to 25 nodes are as they were. A failover waits for none of them.

12,096 clients of 4.8 MB started at random moments of each night of 18 s. The machines were 58% busy, and the busiest 91%. Each row is **one run**, of about fce2737e.

| | The longest stall, s | The median bench's |
|---|--:|--:|
| No fault | 1.3 to 1.7 | 0.9 to 1.3 |
| A node is killed | 2.9 | 1.3 |
| A node is frozen | 3.7 | 2.9 |
| 36 nodes join, unpaced: 379 handovers in 3 s | 3.0 | 2.2 |
| 36 nodes join, paced: 438 in 12 s | 1.9 | 1.4 |

So pacing gains a second, and **most of the 14 s was saturation.** The price is that the handovers take four times as long, which is little beside moving the data.

**Where a kill's delay goes.** The node was found down within 0.1 s, and no roll call took over 0.9 s or failed. The median bench noticed nothing, so the delay is confined to the calls that met the 14 supernodes in failover.
I had guessed that roll calls spread it to every backup. That holds only for a freeze: it was found after 1.1 s, one roll call then took 2.5 s, and one supernode failed the next three, so that every tree was walked.
On saturated machines the backlog of such a pause drains slowly, more nodes are called slow, and each of those ends more terms ([1880](1880-a-first-look-at-1008-nodes.md)).

| Option | Why not |
|---|---|
| Pace by the heartbeats' latency | The limit counts terms that have not opened, so load slows it already |
| A roll call that does not ask again | Every failover would have every tree walked |
