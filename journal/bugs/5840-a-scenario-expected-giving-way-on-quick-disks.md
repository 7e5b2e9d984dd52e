# 5840. A scenario expected large writes to give way on quick disks

**Who found it.** CI: `after_a_failover_small_backups_go_ahead_of_the_large_writes_that_have_waited_with_them` failed.

**The cause.** Since [5724](5724-waits-for-the-node-that-had-been-replaced.md), a large write gives way for at most 16 typical commits, on purpose. The scenario's disks had no `Hardware`, and were
under a second old. A typical commit is zero until nine have been timed, so the write did not give way. The rule is there for hard disks ([300](300-large-writes-crowd-out-small-backups-after-a-failover.md)).

**The fix** is to the scenario. It now has hard disks, and makes 16 small backups first. Its seed, steps and assertion are the same. It passes with ten shifts of its seed. It fails with all ten
if the window is so large that the write counts as small, and so does not give way.

**Not chosen.** Writes could give way in full until a disk's commits have been timed. The old scenario would then have passed only because its disks were new.

**What remains.** On a disk that has just started, large writes do not give way until it has been written to for about 2 s.
