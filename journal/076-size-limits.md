# Size limits shared by writers and readers

*2027-01-05*

## The problem

A trim committed all that was left of a log as one frame of the journal, and a replay refused any file over 384 MiB.
Nothing bounded what was left: checkpoints run under the background budget, and writes do not. An outside review of
5139007 used an append token to grow a log while its checkpoint was being written, and killed the nodes during the trim.
Eight of twelve never started again, which breaks P1.

The two limits were in different files, and neither knew of the other. So we listed every writer beside its reader:

| What | The writer's limit was | The reader's was | Now |
|---|---|---|---|
| A commit to the journal | None | 384 MiB a segment, read whole | Frames of one piece, read one at a time |
| A trim, or a log put behind an older checkpoint | None: all in memory | The journal's | A draft, copied in pieces |
| A log's length | None | None | Clients are held back |
| A manifest | 8 MiB of a weight that left out an amendment's 16 KiB | 64 MiB, beyond which the log silently ended | Real sizes, and one constant |
| A checkpoint's roots | None: one frame | None: read whole | Pages of 32 KiB |
| A reply between nodes | None | 64 MiB, beyond which the connection was dropped | An error, from the sender |
| The map in the registry | None | 64 MiB | One constant, 48 MiB |
| The saved map; a container | Twice the map; 256 MiB and a message | 384 MiB | The same, asserted at compile time |

## The journal

| Option | For | Against |
|---|---|---|
| Raise the reader's limit | One line | Any number can be reached, and a replay holds the segment in memory. |
| Refuse a long commit | Few lines | Every caller must then fit, the map included, and a refused batch stops its supernode. |
| **Cut a commit into frames** | No caller needs to know. The limit can be as small as a test likes. | A group needs an end mark, and a replay reads the journal twice. |

Each edit is now a frame of its own, which costs 17 bytes for each, and 17 for the group's end.

## The trim

With that, a trim through the journal would have been safe. But it would hold the log's tail in memory, write it twice,
and keep batches waiting for all of that. So the new log is a draft, and is renamed.

Our first thought was `Store::install`, as for runs. It waits until the journal no longer names the file, which takes a
sync of every file that the disk has touched, and batches would wait for that. Numbered log files would need no such
wait, but would change every reader of a log. So the old log alone is synced, and one edit, `Synced`, tells a replay to
skip what came before it. Batches now wait for four syncs and a rename where they waited for one sync, once for each
4 MiB of log. We did not measure what that costs a backup.

A trim now books its room, which [it did not](035-full-disks.md). It is refused only where less than
a 1,024th of the file system would be left, and there it used to risk failing the disk.

Reading this code showed one more fault, which we did not reproduce. A leader that was dropped in the middle of changing
its own log's checkpoint left the file changed, and its offsets in memory not. That step now runs to its end.

## Holding writers back

A fixed limit on the log would not do. A verdict on 11 million blocks is some 400 MB, and would stop the night's backups
until a checkpoint had taken it in. Holding the verdict back is worse, since one that times out begins again. So the
limit has room for a verdict on every block of the last checkpoint, and the grid's own records are never held back.

Writers are refused rather than kept waiting, because a waiting request holds room in a lane that other supernodes need.
Urgent repairs used to go before any checkpoint, for hours if need be. That would now stop backups, so a checkpoint that
is overdue goes before all but those with no fragment to spare.

The review's attack, on twelve real nodes with `--budget 40MiB`, now brings the log to 80 MiB and the journal to 64. We
killed all nodes as the first trim had left 41 MiB. All twelve started, and the earlier backup restored.

## Would the simulator find it?

One seed in five now scales the sizes in `limits.rs` down, stalls checkpoints, and strikes just after a trim. The
mutation `r19-a-trim-is-one-frame-of-the-journal` puts the fault back. Of the seeds 0 to 499, 107 have small limits:

| The mutation, and the checks | Seeds that fail |
|---|---|
| Only the writer is as it was: the replay takes the long frame for a torn one | 0 |
| The replay refuses the frame, as it used to refuse the file | 2 |
| The same, with an ambush at long trims, and a check that every disk can be replayed | 13 |

We had expected the first to be found. But a trim that is dropped mostly leaves the old log, which is as good. And a
node that cannot start went unnoticed wherever spare nodes could take its slots, so that is now a failure in itself.
Without the mutation, all 330 such seeds from 0 to 1,499 pass.

## What is left

- The limits on one proposal, one manifest, one message and the map are constants that the simulator does not scale.
  They bound things that cannot be cut, and tests at full size cover them.
- The rest of a checkpoint's state is still one frame: containers, damaged blocks, tokens and 8 MiB of the log of
  deletions. Its reader has no limit, and a leader has all of it in memory anyway.
- The list of all tokens is one reply. Beyond 64 MiB it is an error.

## Later: what the defect fixes cost together

This compares 5139007 with 769ee8e, which has these limits and all the other defect fixes made with them. There were
four alternating runs on 16 nodes, on an otherwise idle machine of 32 cores. Cells are the median (range).

| | 5139007 | 769ee8e |
|---|---|---|
| `bench night --size 8GiB --nights 4`: later nights, MB/s | 6,431 (4,635 to 6,933) | 7,054 (6,066 to 7,167) |
| The grid's CPU in those nights, s/GB | 0.75 | 0.75 |
| The first night, MB/s | 1,310 (876 to 1,361) | 1,345 (1,317 to 1,358) |
| `bench small --duration 6s`: top rate, MB/s | 230 (216 to 239) | 220 (215 to 227) |

The later nights' gain is within the noise. Small backups are about 4% slower, perhaps because a root request is now
[screened before it is applied](075-idempotency-records.md). That was not timed apart.
