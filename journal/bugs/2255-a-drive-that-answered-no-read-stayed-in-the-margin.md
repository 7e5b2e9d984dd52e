# 2255. A drive that answered no read stayed in the margin

**Found by** an independent test of the control plane. After 80 s and 16 backups, the status was healthy with a margin of 3.

**Cause.** The node saw its checks fail, and told nobody, since only a failed write may fail a disk. And a busy disk that no roll call asked was never checked.

**Fix.** The report says whether the device's last check failed. Such a disk leaves the margin at once, and the status names it. It is tested each second, and
after 10 s it counts as slow, so it gets a stand-in and is rebuilt after `rebuild_after`. A disk that nothing has checked for 65 s gets a test read.

To fail the disk would have stopped writes in a grid of 12, and errors that pass on all disks at once would have stopped any grid
([580](580-read-errors-make-all-disks-drop-their-logs.md)).

**Tests.** The first two of `hidden_harm.rs`. **Cost.** One page read in 65 s from a busy disk that answers no roll call. A disk that nothing reads can still
be in the margin for that long.
