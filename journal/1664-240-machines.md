# 1664. 240 machines

**The questions.** On one machine, all nodes share cores and a loopback, so a node's rate cannot be seen there. A node of 240 last did 61% of a node of 24, and nobody
knew why. Since then commits share roll calls, and links stay open.

1. Does a node's rate now hold at 240, on a real network? The same 240 machines run as ten grids of 24 and as one, by turns. No smaller cluster has that size.
2. With 12,000 clients, what does a node that is killed or frozen at the peak add to a backup, while the grid collects and grows by a sixth?
