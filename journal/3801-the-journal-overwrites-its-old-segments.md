# The journal overwrites its old segments

**Problem.** Each sync of the journal grew its file, and so needed a commit of the file system: 16 ms in place of 8. That was
4.5 of the 8.5 arm seconds that a disk has for a GB at 118 MB/s. [028](028-write-ahead-log.md) and
[135](135-flushing-hundreds-of-files.md) had both left reuse unbuilt, for fear of stale frames.

## The options

Real file systems on a loop device, 600 groups of 70 KB with `fdatasync`. The figures are for one group.

| | ext4: flushes of the cache | KiB | XFS: flushes | KiB |
|---|--:|--:|--:|--:|
| Append | 2.00 | 92 | 2.00 | 73 |
| Into space from `fallocate` | 2.00 | 84 | 2.00 | 73 |
| Write 1 MiB of filler ahead whenever the file must grow | 1.07 | 142 | 1.07 | 141 |
| Overwrite an old file | 1.00 | 72 | 1.00 | 72 |

**A wrong guess:** that filler ahead would do. It needs no new format, and saves nine tenths of what reuse saves in arm time. But a batch
waits for the slowest of 12 disks, and one of them is nearly always in a long write of filler. A model of 12 independent arms gave
these mean latencies of a batch, in ms:

| MB/s a disk | Append | 0.5 MiB ahead | 1 MiB | 2 MiB | 4 MiB | Reuse |
|---|--:|--:|--:|--:|--:|--:|
| 118 | 39.3 | 30.3 | 29.6 | 30.6 | 33.1 | 23.4 |
| 250 | 45.4 | 41.9 | 40.5 | 41.0 | 45.4 | 27.6 |

So both are built. A segment that has filled up becomes a draft once it is flushed, and the next segment but one takes that file over. A night's
first two segments, and the short ones of a disk that is often idle, have zeros ahead if syncs are slow.

## Why it is as durable

- **Stale frames.** A frame's checksum is seeded with a salt, the upper half of the segment's number. Each reuse raises it. So no old frame passes,
  even in a torn group whose frames lie where old ones did. A mount's first salt is 31 random bits, so a backup's data cannot bring frames for it.
- **The salt is in the name,** and not in a header. A rename is atomic, and a bad first sector costs the rest of the file nothing.
- **A clean end.** A file's length used to show that nothing followed the last group. Without that, each restart would search for damage and sync
  every file of the disk. So a `Stop` frame follows the last group wherever the file goes on, and the next group overwrites it.
- **Order.** The rename to a draft takes the place of the deletion, after the same syncs. A mount deletes drafts.
- **Erasure and space.** An idle second, a flush that is asked for, or a full file system deletes the spares. The two files count as used, and
  are bounded as two segments were. But a busy disk now holds both at full size all the time, where it held about half a segment on average.
- **Older disks.** Numbers below 2^32 have the salt 0, which is the old format. A disk is converted long before it has filled two segments.

What is given up: if a drive loses a whole write that it has acknowledged, the `Stop` before it hides the later groups. The search behind
damage used to find their fragments. The disk is then one that was rolled back, which R8 allows for.

`power_cuts.rs` cuts the power after each write, sync, rename and removal of a busy store, keeps any of the unsynced sectors, and replays.

## What a real drive needs, and the emulation would not show

- To overwrite a part of a page that is not cached, the kernel reads it first. So a write that enters a new page fills it.
- An overwrite is quick whenever its sector happens to be coming round. One sync under 3 ms made a disk an SSD for good, so now only syncs that grow the file count.

## What each change gains

`night unpaced --nodes 12 --clients 12 --seconds 20` on 12 cores, one run each: 167 MB/s a disk at 9d180e52, and 251 with all of these.
