# 580. Read errors made all disks drop their logs

**How it showed.** Found by reading. A scrub ran under a low budget, and then every disk failed its reads for a while. All
12 peers dropped the supernode's log, and every backup in it was lost for good. With a checkpoint, 5 copies were left.

**Cause.** A disk that cannot read its log drops it, and copies it again in the next term. Two things were to keep that
safe: a leader checks three logs at a time, and a disk drops a checkpoint only while 7 others have one. But a check that
takes over 90 s goes on after the leader has given it up, so all 12 can be under way. A log without a checkpoint was dropped
without asking anyone. And disks that asked in the same moment counted on each other.

**Fix.** The rule of 7 holds for every log that has a batch. A disk stops offering its copy before it asks the others, so
the last to decide has heard 7 that keep theirs (R3). Nothing now depends on how many checks run at once.

**Tests.** `r3_disks_that_all_fail_to_read_…` and `r3_disks_that_fail_to_read_…`, in `tools/sim/tests/disks.rs`, and the
theme `read-errors`.

**Cost.** A rotten log without a checkpoint stays until 7 other disks answer. No format changes. Speed: not measured.

**Attacked.** The rule counted stale logs ([710](710-stale-logs-count-as-copies.md)), and a log that was already gone
([711](711-a-dropped-log-is-still-offered.md)). A trim dropped a log without asking ([784](784-a-trim-drops-a-log-without-asking.md)).
