# 2501. Commits counted files that had been truncated

**Found by** an independent test of [2257](2257-commits-counted-disks-whose-files-were-deleted.md). 70 s after one container had been emptied on four disks, a backup that
needed it exited 0.

**Cause.** A truncation leaves the folder's time as it was, and a disk has its files' lengths in memory.

**Fix.** Each disk goes round its files, and asks for 128 lengths every 10 s. If one is shorter than it was written, the disk is mounted again, as after a
deletion.

| Other option | Why not |
|---|---|
| Ask for all lengths at each attestation | A disk may have millions of files, whose inodes are not in memory. |
| Ask for those that the backup needs | A roll call vouches for whole supernodes, so that no commit need walk its tree. |
| inotify | See 2257. |

**Test.** `r10_no_backup_builds_on_containers_that_were_truncated_under_their_nodes`.

**Cost.** 13 `stat` calls a second for each disk, and none for a backup.

**What remains.** A round takes 10 s for each 128 files, or a day for a million. Until then a truncation is as hidden as a file that was overwritten with zeros,
which only a read can find. So is one of an open container that is appended to before its turn.
