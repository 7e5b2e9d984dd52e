# Flushing hundreds of files

*2027-01-05*

## The problem

With 512 supernodes on 20 disks of 100 IOPS, the grid took about 15 MB/s and backups failed
([106](106-overload-on-separate-machines.md)). That is 307 slots on a disk, each with a log and a container to append
to. Reading the code gave three causes. They were mended together, so their shares were not measured.

- **A disk kept 512 files open, and synced a dirty file to close it.** With 614 files in use, a commit paid for such
  syncs itself. That would explain why 354 supernodes, with 425 files, did four times as well.
- **Every 64 MiB brought a flush,** however many files that was. It came to 100 KiB for a seek.
- **Removing or replacing a recent file forced a flush of all files.** A failover does that hundreds of times.

## The candidates

First a small program that writes as a disk's journal does: 30 appends a second, of 460 kB to one of 307 containers and
5 kB to its log, at 100 IOPS. One run of 100 s each, with segments of 600 MiB. The delay is that of the commit under way
at a random moment.

| Appends go to their files | The flush | Delay, s | Longest, s | A flush takes, s |
|---|---|--:|--:|--:|
| At once, and the kernel writes them back | `syncfs` | 1.19 | 3.5 | 16 |
| At once, and each is written back at once | `syncfs` | 1.83, and falls behind | 3.3 | 2 |
| At once, and are written back at 1 MiB | `syncfs` | 1.64 | 6.9 | 9 |
| The same, but those to logs wait in memory | `syncfs` | 0.75 | 4.2 | 19 |
| All wait in memory, up to 1 MiB for a file | `syncfs` | **0.43** | 1.9 | 20 |

With one sync after another, as before, a flush took over a minute: between commits, each sync paid for a commit of
ext4's own journal. With no flush at all, the kernel's write-back still held commits up for 3 s.

Then whole grids, with the longer segments (c613cc44): 192 writers for 120 s, one run each. The rate is twice what the
clients sent, which is about that of the backups.

| Appends | The flush | MB/s | In the worst 10 s |
|---|---|--:|--:|
| At once | 32 syncs at a time | 187 | 46 |
| At once | `syncfs` | 222 | 37 |
| At once, and the smallest window is 16 MiB | `syncfs` | 340 | 70 |
| Wait in memory | 32 syncs at a time (**kept**) | 339 | 123 |
| Wait in memory | `syncfs` | 399 | 101 |

The small program and these runs were on virtual machines whose disks are throttled in one queue, not on hard disks.

`syncfs` is 18% faster. But it waits for whatever else is on the file system, reports no errors before Linux 5.8, and
does nothing at all on FUSE. A sync of each file promises what it always did.

## The choice

- A segment is flushed at 2 MiB for each file that it has touched, between 64 MiB and 2 GiB, and within a sixteenth of
  the free space. So the flushes' cost for a byte no longer grows with the slots. The pacing of commits is gone.
- A flush syncs 32 files at the same time, from as many threads, and they share the file system's commit.
- Beyond 32 files, appends wait in memory as *tails*, and reads see them there.
- A file is removed or replaced after a sync of that file alone and a `Synced` edit, as a trimmed log already was.
- Dirty files stay open.

## Why it is as durable

An append is acknowledged when the journal has been synced, as before. A tail only delays the second copy, of which
nothing was ever assumed until its file was synced. Every sync, and any other change of the file, writes the tail first,
and a segment is deleted only after a sync of each file that it touched. So a killed process now leaves what a power cut
could always leave, and the same replay mends it. If a tail cannot be written the disk has failed: the segment stays,
and the tail can still be read. Tails count against the free space. A replay skips a file's edits only after a sync of
that file, and the file is removed only once the `Synced` edit is durable.

All of this is above `platform`, so the simulator runs it. Its random runs with small limits have tails, and cut the
power.

`gridvault inspect` had relied on a stopped node's files being complete, which a test of growth showed. It now takes the
missing appends from the journal, in memory.

## What it costs

- Memory: up to 1 MiB for each file in use, so about 100 MiB for a disk with 200 slots.
- A replay is longer, by reading some hundreds of MiB twice. It was not timed.
- More lies in the journal, for longer. A bad sector there, together with a restart, rolls that one disk back by more
  than it did, and no longer needs a power cut to do so. R8 allows for that, as one of the three failures.
- If another program fills the file system at a stroke, a disk with tails fails where it would have been full. It is
  mounted again once there is room.

## Not built

Segments that are used again need no commit of the file system's journal. In the small program they made three times as
many commits. But a replay would have to tell this segment's frames from stale ones, whose bytes clients have chosen.
