# 3833. A budget of each disk's time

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
