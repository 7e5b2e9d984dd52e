# 3833. A budget of each disk's time

> **Partly overturned.** Each urgency now has its own share, and repair gets the idle time ([4130](4130-each-urgency-has-its-own-share.md)).

**Problem.** The budget counted a node's bytes, and seeks were free. During backups it allowed 67 MiB/s, which in steps of half a MiB is more than a hard disk
can do at all. From a rebuild on, some arm was fully busy for half a minute ([3550](3550-a-night-on-emulated-hard-disks.md)).

## The rule

Each disk keeps two decaying averages: the share of the time in which a client waited for it, and the share in which background work ran. Work may have what
clients leave idle, which is nothing once they take a fifth, and at least a share that goes by its urgency. Above that it rests until the average has decayed, but never longer than its share takes to add up to 0.2 s.

| Option | Verdict |
|---|---|
| Charge 8 ms a seek and 150 MB/s | It must know the device. Measured time needs no model, and suits SSDs too. |
| Busy means a commit in the last second | A trickle of small backups would throttle a grid all day, and so would compaction's own records. |
| A source waits before it reads, as for bytes | A reader takes 2 s of silence for a slow node, shuns it and decodes round it. So the source answers at once with its load, and the reader rests. |
| Each worker rests by its own step's time | A dozen workers read each disk, and the sum has no bound. |
| A debt for each urgency | More state. With one average, urgent work pushes the rest back by itself. |
| Delete the bucket of bytes | Kept. `budget` is released, and on SSDs only that bucket protects the link and the cores. |

**A wrong guess:** a 64th for all moves and compaction, a twelfth for repair, and rests of up to 8 s. The outside check's clients never pause. Beside them a drain
that had taken 25 s, and a `gc` that had taken 58, did not end in 300 s. So what an operator waits for now gets a fifth, as repair does, and the rest a sixteenth.
To raise a task's urgency after a minute of waiting was rejected: it would defer work past a benchmark's night, and past no real one.

## Cheaper in seeks

| Who read again and again | Cure |
|---|---|
| A round read each batch of the log and each page of the checkpoint that had a parent's children, one by one | Neighbours within 512 KiB share a read |
| Each lookup of children read the log's new end to index it, and then the batch again | The first read serves the lookup, and the end is read only if something is still unfound |
| `gc` wrote a whole checkpoint whenever the log had grown by a sixteenth, so after every few rewrites. Twelve peers read each back. | It waits until no rewrite is left |
| A repair fetched half a MiB from each of nine disks at a step: 8 ms of seeking for 3.5 of reading | 2 MiB |

## What was measured

Trials, one run each, on 11 cores of a busy machine: `timetable --nodes 24 --disk 512 --clients 48 --size 512 --seconds 60 --seed 1`, with no node starved and
no restore at the end. The second and third had the first, smaller shares. **No trial met the marks, and the present shares were not run in one.**

| | 1fa3cd80 | With these changes | And the journal's ([3801](3801-the-journal-overwrites-its-old-segments.md)) |
|---|--:|--:|--:|
| Bytes done, % | 58 | 63 | 75 |
| Worst 10 s, % | 7 | 16 | 32 |
| Longest stall, s | 23 | 16 | 32 |
| Settled after, s | 3 | 25 | 23 |
| Arm seconds a GB: in the night, and after it | 29.3, 5.8 | 20.5, 8.4 | 12.8, 6.6 |
| … reading containers; MB a seek | 5.5; 0.56 | 2.6; 0.83 | 1.6; 0.78 |
| … reading logs | 1.8 | 0.8 | 0.7 |
| … reading checkpoints | 1.0 | 0.1 | under 0.05 |
| The fullest disk, at most, % | 88 | 79 | 82 |

The changes were not run one by one. Each has its own counter, though. While only rounds ran, reads of logs fell from 14 to 18 seeks a second on each disk to 4 to 6.
The seeks for containers show the larger step. The night's total for containers and checkpoints also fell because work was put off.

Beside the outside check's clients, with syncs of 12 ms, the present shares drain a node in 23 s, rebuild one in 55 s, and collect in 126 s. Without this budget the drain took 25 s
and the collection 58 s. One run each, on a busy machine.

## What is left

- **Small disks fill before the arms do.** The third trial held the full rate for 30 s, and fell once its fullest disks passed 75%. Compaction then had no budget at all, and
  some disks seem to have refused backups: 3.6% was sent, where 3.0% is usual. The journal's two segments had added several points. The full `timetable` may meet the same.
- **Repair beside steady clients is much slower.** With syncs of 12 ms, after three nodes had been down for some 20 s, the outside check's grid was healthy again in 112 s, twice.
  Without this budget that took 11 to 18 s. One `gc` amid such faults did not end in 300 s. The likely cause, not traced, is a rest before each of many small files.
- A disk's journal counts towards its being full, although the reserve is meant to hold it ([3832](3832-what-a-disks-reserve-has-to-hold.md)).
- Moves get only a sixteenth even when disks are nearly full, and the next moves wait for them.
- A container's file is still read in one piece, and its draft is synced after each piece.
- The rule has unit tests, and no scenario. `full` has not been run since the reserve shrank.
