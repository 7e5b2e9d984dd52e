# 2560. A saturated grid, and a starved machine

**Found by** the runs on 252 and 1,008 nodes ([1880](../1880-a-first-look-at-1008-nodes.md), [1882](../1882-the-last-runs-on-1008-nodes.md)): hundreds of terms ended with no fault, backups stalled for tens of seconds, and a grid did not settle.
The guess was that load is taken for failure.

**The check** is `scripts/bench/saturated`: 96 nodes and 400 clients on four cores, with disks in memory, on a machine that had other work too. Each row is one run, and gives the terms
that ended, and the longest stall.

| Nodes | No fault | Growth by a sixth | Kill | Freeze | Settled after growth |
|---|--:|--:|--:|--:|--:|
| All alike | 0; 4.6 s | 216; 6.2 s | 14; 3.8 s | 14; 8.0 s | 14 s |
| All alike, in a build for tests | 0; 4.0 s | 215; 6.3 s | 14; 4.7 s | 14; **30.5 s** | 15 s |
| Six share a core with 8 busy programs | 0; 5.5 s | 216; 11.5 s | 14; 6.1 s | 14; 12.4 s | 18 s |
| Six share it with 64 | 145; 33 s | 427; 40 s | 41; 12 s | 136; 17 s | 184 s |

**So the guess was wrong.** Saturation brought no verdict on a sound node, and a dead one was replaced within 2 to 6 s. The replacements take a machine that is far slower than the rest. Only its
nodes got verdicts, and those were true: they answered no heartbeat for up to 2.4 s, and commits waited up to 3 s. A stall lasts while such a node is a peer, since a batch needs all twelve.

**What is wrong** is that such a node gets its slots back. Without them it is quick enough to pass for recovered, and no probation exceeds 64 s. Two cures failed, in builds for tests
and with nights of half the size:

| Attempt | Outcome |
|---|---|
| Stay on probation while heartbeats vary by 20 ms more than four times the median delay | 80 terms in the first minute, against 219. But a starved node without slots was within that limit for up to 132 s on end, and so came back. Even 2 ms left gaps of 51 s, and would keep out a sound node on a busy network for good. |
| A third and a fourth slowness in a row get 9 and 68 minutes | In each of nine minutes, 9 to 165 terms still ended, and the grid had not settled four minutes after its growth. A node often kept its slots until it had been forgiven, and was found down or cut off as often as slow. And a scenario of `probation.rs` failed, which demands that a disk gets its slots back after six hangs. |

**Open.** A cure must tell a machine that is starved for good from one that has had several faults, and may need the kernel's figure for a node's wait for a core.
`a_node_that_is_slow_whenever_it_has_slots_is_not_replaced_again_and_again` is expected to fail. The status names such nodes while they are found slow, and an operator can drain them.

**Also open:** the stall of 30.5 s. The frozen node had been replaced after 3 s, and 99% of that night's backups took at most 20 s. So a few clients waited, perhaps those whose
gateway it was. That was not traced.
