# 947. Garbage collection stops after one supernode has gone back in time (still open)

**How it showed.** The simulator showed it, in a scenario for [940](940-returning-disks-set-cut-off-backups-aside.md). One of two supernodes went on
from an old copy of one disk, after its other 11 were given up. The grid then reported a failed audit. It still did so 35 minutes after all
the backups that it listed had been deleted. With an up-to-date disk in the place of the old copy, it did not.

**Cause.** Not traced. Most likely the other supernode has blocks whose children the stale one has never heard of, and an unknown child aborts
a round. While an audit counts as failed, no block is freed anywhere in the grid.

**Fix.** None was tried.

**Test.** The expected failure is `tools/sim/tests/known_issues/collection_stops_after_going_back_in_time.rs`.
