# Commits go first on a hard disk

**Problem.** With no fault at all, a night's backups stalled for 5 to 7 s ([3550](3550-a-night-on-emulated-hard-disks.md)).
The arms' counters, sampled ten times a second at 9d180e52, show why. A disk's queue is about 25 ms long, and then 677 ms in
the second in which its journal is flushed. The flush hands the drive 32 files at once. Each batch needs 12 disks, and the disks
flush one after another, so the pauses add up.

## The turn

Linux has no portable way to put one request ahead of another, and a drive's own queue knows no priorities. So the store lets
little through at a time. A commit never waits in the store. On a hard disk that has committed in the last second, two
clients' reads and one other piece may be under way. A commit then finds at most those ahead of it, and the next pieces queue behind it.

| Option | Verdict |
|---|---|
| Other work waits while any commit waits | It would starve. Group commit is elastic: a busy journal takes all the time that it is left, in smaller groups. |
| One queue with shares by measured time | Not needed. A first-come arm already goes round the lanes. The budget decides how much background work there is. |
| **A semaphore for each lane** | Chosen. Background work lines up once more in front of its lane, so the flush gets every other turn. |

A piece loses its turn after 0.2 s, so a read that hangs on a bad sector, or a nested turn, stops nothing. An SSD or an idle disk has no turns.

## The flush

Each turn writes one file back, with `sync_file_range`. Sixteen files are then synced together, and share one commit of the
file system. To sync each by itself takes two flushes of the drive's cache for a file where this takes one (ext4 and XFS, on a loop device). Sixteen, and
not all, since `sync_file_range` returns once the bytes are in the drive's cache, and the next commit has to empty that.

- A hard disk's appends always wait as tails ([135](135-flushing-hundreds-of-files.md)). So no piece is much over 1 MiB, and the kernel has nothing to write
  in a burst of its own after 30 s.
- The sync leaves out the tails that have grown since their files' turns. They are in the next segment. Nearly every file has one by then,
  so the usual sync would have been the old burst again.
- Between two turns of a first backup lies a group of up to 16 MiB. By arithmetic, one file a turn would then fall behind for good. So a turn
  takes one more file for each 3 syncs or MiB since the last.

## One sync for all that waits

- A record without fragments went ahead of the batches, with a sync of its own. On a hard disk that now needs 2 MiB to pass.
- Each group of bulk batches waited 2 ms for more. On a hard disk it no longer does if a sync has just ended.

**Not built: a second sync in flight.** The emulation charges no seek for a write that is queued behind the one before it, so this would nearly
halve its latency. On a real drive a flush of the cache lies between the two, and the second waits for the platter's next turn.

[3801](3801-the-journal-overwrites-its-old-segments.md) has what each change gains.
