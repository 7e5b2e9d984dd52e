# 784. A trim dropped a log without asking the other disks

**How it showed.** A review of the code found it, in attacking [580](580-read-errors-make-all-disks-drop-their-logs.md). All
12 peers trim in the same moment. If each read a wrong checksum in one batch, each dropped its log and its checkpoint, and
every backup of the supernode was gone.

**Cause.** The trim had a way of its own to drop a log, beside the one that has the rule of 7.

**Fix.** There is one way, `node/peer/log_dropper.rs`, for the scrub, the leader and the trim.

**Test.** `r3_trims_that_all_read_a_wrong_checksum_…`, in `tools/sim/tests/terms/unreadable_logs.rs`.

**Cost.** A rotten log stays untrimmed until 7 other owners have answered.
