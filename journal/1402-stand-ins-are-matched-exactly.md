# 1402. Stand-ins are matched exactly in a small grid

**How it showed.** On hard disks at four times the load, backups took 50.6 s with a frozen node and 49.5 s with one that was cut off.
The overload tests allow 49.2 s.

**Cause.** The case that [530](bugs/530-one-disk-stands-in-twice.md) left. In both runs one disk wrote the bytes of 14 slots, which took it 39 s, where
13 take 36.5 s. Every batch waits for its slowest disk. Each supernode could have had a stand-in of its own, but they choose
in the order in which their terms end, and the tie-break does not look far enough ahead.

**Fix.** Among equally loaded disks, a supernode avoids those without which the other waiting supernodes could not all have one of their own.
`protocol/placement/matching.rs` finds them by a maximum matching. That is done only in grids of up to 24 disks, and while there are as many unused
disks as waiting supernodes. It only breaks ties, so no rule of placement changes.

**Result.** No disk stands in twice in those runs, and both take 48.3 s. All 23 overload tests pass, with their limits, loads and seed
unchanged. No other variant or seed was tried. The matching has a unit test; its use has only the overload tests.

**Left.** [158](bugs/158-overload-tests-fail-with-other-seeds.md) stays open: the margin is 0.9 s, and the leader with the longest backlog still
finishes 1.6 s after the rest. The matching assumes one vacancy for each supernode, and ignores full disks and previous owners.

**Cost.** A search among at most 24 disks for each choice of a stand-in. Not measured.
