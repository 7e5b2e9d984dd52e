# 1321. Two failovers that depended on the schedule

One more task in each node shifted the simulator's random numbers, and three scenarios failed. Two of them showed real faults.

**A term could not end on full file systems** (left open in [1024](bugs/1024-two-waits-in-placement.md)). Three stand-ins had no room for the log, and
one peer died. Eleven disks were fenced, but only eight could hold the end, and R5 asked for nine. Only the end of the term could have
replaced the stand-ins.

Such a term has never opened, so it ends at its start, and that was durable when it was recorded. Recording it again risks nothing new.
A majority now does for that one case, once no more disks can adopt the end. Nine are still fenced.

The other option was to choose no stand-in that is about to be full, which nobody can know. The model of R5 has four peers and never
reaches the new branch. A unit test has its bounds, and `r13_backups_are_restored_though_all_file_systems_fill…` now waits for the
failover with each of its 12 seeds.

**One supernode of 16 went on with old copies of its disks.** An end that follows many restarts waits for other supernodes that may show
such copies up, but it waited only for those that had nine nodes back. By reading, a supernode with all 12 back could thus slip through
while the telling one had eight. It now waits 3 s for those too. The schedule had shifted again before that was written, so the failing run
was not replayed with it. The cost is 3 s after a general restart that leaves some supernode short.

**The third was the test's fault.** It flipped one random bit in each container, and took it for granted that a certain version was then
lost. It flips eight now, and asserts the same.
