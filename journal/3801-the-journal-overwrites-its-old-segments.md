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

`night unpaced --nodes 12 --clients 12 --seconds 20 --seed 1` on 12 cores, one run each, by switches in one program. Other work shared the cores
in the rows with a star, so compare those only with each other.

| | MB/s a disk | Worst 5 s | Longest stall, s | Arm s a GB | Of them the journal | The file system's commits for it |
|---|--:|--:|--:|--:|--:|--:|
| 9d180e52 | 167 | 131 | 1.8 | 5.2 | 4.0 | 228 |
| All switched off \* | 160 | 133 | 1.8 | 5.5 | 4.3 | 247 |
| With the turn, tails and the flush in pieces \* | 176 | 157 | 1.5 | 4.8 | 3.9 | 223 |
| … and one sync for all that waits \* | 196 | 174 | 1.2 | 4.8 | 3.8 | 220 |
| … and zeros ahead \* | 203 | 181 | 1.1 | 4.3 | 3.3 | 41 |
| … and reuse, but with tails of 2 MiB \* | 227 | 204 | 1.0 | 3.9 | 3.1 | 21 |
| **All, with tails of 1 MiB** | **251** | 221 | 1.0 | 3.6 | 2.7 | 18 |

The longest queue at an arm fell from 677 ms to 113. The last two rows do not tell which size of tail is better.

The journal still takes 70% of the arm, since it syncs as often as it may: 80 times a second, where it managed 42. That is the floor
of one seek for a sync. It gives way to other work by itself, since its groups then grow.

The benchmark proper, on 32 quiet cores, three runs by turns: 9d180e52 has 122 to 131 MB/s a disk and 33 in the worst 5 s. e5410a71 has 271 to 283, and
245. That commit also has the clients' larger batches and the budget of time, so the gain is not all the journal's.

**The largest node had 350 to 400 MB there, where 9d180e52 has 130. That is not the journal.** In trials with 24 nodes and 24 clients, a program with
all of these changes had 126 MB, and e5410a71 had 341. Tails are at most 1 MiB for a file, and a spare is on the disk. The likely cause came in between: writes of 8 MiB,
which each client now sends to many nodes (99b524fc, 10540c81). That was not traced.

## What failed

- **Zeros ahead hurt a disk that is short of bandwidth.** Two scenarios of crowds, on disks that write 12 KB/s to scale, failed. Zeros now stop once syncs
  take three times as long as the quickest, and a page is scaled with the other limits.
- **A full grid stayed full after converting to 9+3,** in 5 of 8 seeds, and in none of 30 before. Spares changed when checkpoints fell due. The last one then kept its
  older runs, 84 KB for 63, and the headroom doubles that. Keeping no spares on a nearly full disk was tried first: 3 of 8 still failed. With both that and the
  cure, one seed in 6 of another scenario had a drain refused for lack of room, which was not traced. The cure alone stays: a nearly full disk merges its runs.

## Not built

- **Writing fragments only once.** A bundle gives a disk about 0.5 MB, which is 3 ms in the journal. A sync of its container is 16.
- **One thread that owns a disk's appends.** It would save wake-ups, of microseconds, where a hard disk's sync takes 8 ms. It may pay on a fast disk, and was not measured.
- **Creating a container after the answer.** It is created without a sync, which the flush makes up for. Only a segment's first group syncs a folder.

No real hard disk was at hand, and small backups on a fast disk were not timed.
