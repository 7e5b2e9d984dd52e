# 1882. The last runs on 1,008 nodes

**The questions,** for the program that is to be released:

1. Does a node of 252 do 85% of a node of 24, and one of 1,008 do 75%?
2. Do 12,000 clients on 252 nodes, and 50,000 on 1,008, get through nights of 59 MB/s a node with collection, a kill, a freeze, their repair and growth by a sixth?
3. What does a node do at a hard disk's rates?

168 machines of two cores answer all but the 50,000, whose load needs four cores each.

**Less was run than planned.** The work was interrupted for 35 minutes while the machines stood idle. So each size ran **once**, not three times. The 50,000 clients ran only
before the last cure ([1880](1880-a-first-look-at-1008-nodes.md)). The third question is **not answered**: its run began before the disks' limits were set. All is of 9a257b19, which lacks the last few fixes.

## A node's rate

Each machine ran six nodes, and 168 benches had three clients of 0.5 GB each. Processors differed between machines.

| Later nights, 60 s | 24 nodes | 252 | 1,008 |
|---|--:|--:|--:|
| MB/s a node, from the nights in the benches' logs | 46 | 32 (**70%**) | 27 (**58%**) |
| The same from `curve report`, where a bench that is cut off counts for nothing | 40 | 26 | 14 |
| Benches that were cut off | 26 | 37 | 85 |
| The nodes' CPU s a GB, too high by the benches that were cut off | 1.8 | 2.4 | 4.6 |
| Connections opened a GB, likewise | 3 | 33 | 241 |
| Calls a GB | 296 | 381 | 406 |
| A node's sockets | 359 | 1,149 | 3,298 |
| The machines' load: mean, busiest | 60%, 96% | 56%, 97% | 56%, 96% |
| Terms ended with no fault, with the first night | 2,458 | 664 | 876 |

**Both targets are missed, and the machines' own limits are in the answer.** No backup failed. The grids of 24 were far slower than in 1880, at a lower mean load, and my timetable was too short for that.
The likely cause is a few slow machines, for which every backup of a large grid waits. A regression between the two commits is not ruled out, though 84 nodes with a machine each did 228 MB/s a node, at 1.24 CPU s a GB.
A kill raised their longest stall from 1.6 s to 2.9.

With as many benches cut off, 1880 had 415 connections a GB and 4,577 sockets. So links that change lanes save about a third, where I had expected two thirds. Pings, and calls that overlap, still need a link each.

## 12,096 clients

216 nodes on 84 machines grew to 252, beside `gridvault-faults load` and twelve rounds of collection. The clients had 29 MB each, and offered 68 MB/s a node. **The machines bore 36.**
No bench had finished its first night when it was stopped after 140 s, so the next night finished that work, with stalls of up to 30 s. None of the 47,488 backups of completed nights failed; three benches of 54 were cut off.

The longest stall was 12.7 s in the night of the kill, 15.1 s in that of the freeze and the growth, and 6.9 s in the last. There is no clean night to compare them with. [1881](1881-handovers-in-a-growing-grid.md) has one, at a lower load.

**The check failed: the grid was not settled 180 s after the load had stopped.** It was healthy, with no block lost and 36 moves to make. Every other promise was kept, but the last collection and scrub were skipped.
In that time the three nodes of one machine were called slow in turn, and a node of another was down for 0.2 s. Each verdict gives a node's slots away, and they move back after its probation. That is not mended, and the run was not repeated.
