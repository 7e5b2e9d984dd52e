# 911. A slow mount kept a disk failed for half a minute

**How it showed.** The random runs found it, in seed 578, once links could fail again ([910](910-three-checks-had-become-less-strict.md)).
A settled grid had a disk that was still failed, with files that nobody needed. No data was lost.

**Cause.** The disk could not read a promise, and waited until it might give that up ([783](783-journals-unreadable-at-a-mount.md)).
One of its mounts stalled for 6 s. The pause after a mount is four times as long as that took, up to 30 s, and only after the
pause did the node ask again whether the disk might give up.

**Fix.** The node asks every 2 s during the pause, and ends it as soon as the answer is yes. The rule for giving up is the same.
After a mount that gives up, the pause is kept in full, so a disk on which even that fails is not mounted without rest.

**Test.** `a_slow_mount_does_not_keep_a_disk_failed_that_may_give_its_bad_sectors_up`, in `tools/sim/tests/terms/bad_sectors.rs`.

**Cost.** While such a disk waits, its node probes the other holders every 2 s, as it did if mounts were quick.
