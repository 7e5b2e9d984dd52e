# 1664. 240 machines

**The questions.** On one machine, all nodes share cores and a loopback, so a node's rate cannot be seen there. A node of 240 last did 61% of a node of 24, and nobody
knew why. Since then commits share roll calls, and links stay open.

1. Does a node's rate now hold at 240, on a real network? The same 240 machines run as ten grids of 24 and as one, by turns. No smaller cluster has that size.
2. With 12,000 clients, what does a node that is killed or frozen at the peak add to a backup, while the grid collects and grows by a sixth?

## What was run

6868933f, with TLS and tokens, on 240 virtual machines of one core, 15 of eight for the clients, and one for the coordinators. The network was tunnels in those machines,
which took **70% of the stores' CPU time**, and processors can differ by a factor of two. Each row is **one run**, of 60 s for later nights. Disks had no throttle.

| `scripts/bench/curve` | Nodes | MB/s a node | Calls a GB | CPU s a GB: machines, nodes | Stores' load: mean, busiest |
|---|--:|--:|--:|--:|--:|
| Later nights, a bench of 3 clients for 4 nodes | 24 | 125 | 867 | 4.25, 1.23 | 53%, 91% |
| | 240 | 99 (**79%**) | 1,168 | 5.42, 1.58 | 54%, 89% |
| The same for 2 nodes | 24 | 167 | 847 | 3.65, 1.07 | 61%, 97% |
| | 240 | 134 (**80%**) | 1,126 | 4.60, 1.35 | 62%, 97% |
| Their first nights | 24 | 14.6, 18.8 | 793, 852 | | |
| | 240 | 13.9 (95%), 17.3 (92%) | 1,163, 1,471 | | |

In the second row, 2 benches of 60 were ended before their last restore had finished, and count for nothing, so 79% is about 3 points too low.

**The aim of 85% is missed.** I guessed that the wait for a roll call was the cause, since a night took only 3 s, and doubled the load to hide it. The ratio did not move. It
equals that of the CPU time, which follows the calls: a third more, where blocks that go by their own hashes no longer share one. Calls were 350 a GB before deltas.
1d53cf87 has since cut a single stream's by about half, and has not been run on many machines.

## A night with failures

12,036 clients of about 2 MB backed up all at once, again and again, on 204 nodes, beside `gridvault-faults load`. **None of 360,000 backups failed, and the checker found every
promise kept.** The grid was settled 26 s after it had grown.

| | Longest stall, s |
|---|--:|
| No fault; the busiest machines are saturated | 8.4 |
| A node is killed | **13.1** |
| A node is frozen, and `gc` begins | 11.2 |
| 36 nodes join | **22.9** |

A fault should add at most 3 s. The growth ended 423 terms of 256 supernodes within ten seconds, and their new peers had to open links on busy cores. So handovers should
be paced by the load. In the first night one node was called slow with no fault, which ended 31 terms. Such small clients make 13,200 calls a GB, since each leaf goes to its own home.
