# Other programs' files stopped deletion

**How it showed.** The grid held a third of each file system, and another program took the rest. Every deletion and `gc`
timed out, and nothing was freed.

**Cause.** The reserve was only a number. A deletion is a record in a log, and compaction writes before it frees.

**Fix.** Deletions now fit into the [overflow](197-restores-stop-when-file-systems-fill.md), but a rewritten container
needs real space. So part of the reserve is a file, the ballast. It counts as free space, so no threshold has moved, and
it shrinks just before a write needs it. It does not wait for ENOSPC and retry: on NFS, that error can be the only
report of an earlier write that was lost.

**Test.** `r13_backups_are_deleted_and_compacted_after_another_program…` in `tools/sim/tests/shortages.rs`.

**Cost.** On a file system with under 8 GiB free, a disk takes up to a fifth more than its data, and 512 MiB at most.
Disks that share a file system do not count each other's ballast as free, so they can be full a sixth sooner. With
ballast, each write makes a `statvfs`. Speed was not measured. [operations.md](../../docs/operations.md#a-full-grid) says
when there is no ballast, or too little.

**Attacked.** A collection ends with a whole new checkpoint if enough of the old one is stale. The ballast had no room for
that, so `gc` never returned, as the test above came to show. The ballast is now larger by the size of the disk's logs and
checkpoints, up to half of the free space. Also, the ballast and the overflow could vouch for a device that answers no
reads: on ext4, a direct read of space that has never been written does not reach the device. They no longer count
(`space_that_is_only_set_aside…` in the journal's unit tests).
