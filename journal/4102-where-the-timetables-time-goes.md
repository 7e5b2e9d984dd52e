# 4102. Where the timetable's time goes

`scripts/bench/night timetable`, after [4100](4100-the-night-fell-because-one-disk-was-full.md) and [4101](4101-what-a-failover-made-every-backup-wait-for.md). It ran
on one quiet machine of 32 cores, with 48 emulated disks, a new seed each time, and the profile `everyday`. These are all the runs of these commits.

| | 6bedf9a8 at 59 | Again | 23301aa5 at 59 | 6bedf9a8 at 118 | Mark |
|---|--:|--:|--:|--:|--:|
| Seed | 131576060405 | 277502813707 | 529201489918 | 732048819250 | |
| Bytes done, % | 100.0 | 100.0 | 100.0 | **97.6** | 98 |
| Worst 10 s, % | 90.2 | 92.5 | 92.5 | 82.8 | 70 |
| Longest stall, s | 4.9 | 2.6 | 4.9 | 4.3 | 5 |
| Terms ended; and for growth | 66; 102 | 66; 108 | 64; 107 | 66; 109 | 70 |
| Failed or wrong, of 73 GB restored; settled after, s | 0; 1 | 0; 0 | 0; 2 | 0; 4 | 0; 180 |
| A backup's longest stall: typical; slowest 1%, s | 0.4; 2.3 | 0.4; 1.5 | 0.5; 1.6 | 0.8; 2.6 | |
| The longest at the starving; the kill; the freeze; in the growth, s | 4.9; 1.1; 1.9; 1.7 | 2.6; 1.3; 2.5; 1.6 | 4.9; 1.3; 2.1; 1.6 | 4.3; 2.7; 3.3; 2.0 | |
| Arms busy: mean; the busiest, % | 40; 55 | 40; 51 | 40; 53 | 68; 86 | |
| Cores busy, % | 37 | 40 | 37 | 74 | |
| The fullest disk, at most, % | 84 | 84 | 83 | 84 | |

## The night and its limits

| Seconds | At 59 | At 118 | Counted from |
|---|--:|--:|---|
| It took | 240 | Over 130 | 680 GB |
| The clients' pace | 240 | 120 | |
| Arms, for the work that they did | 112 | 101 | 7.9 and 7.1 arm s a GB, on 48 arms |
| Cores | 90 | 94 | 4.1 and 4.3 CPU s a GB, of which the grid has 1.8, on 31 cores |
| Arms, for the new bytes alone | 3.5 | 3.5 | 37 MB a GB, written once with no seek |

| Arm seconds a GB | At 59 | At 118 |
|---|--:|--:|
| The journal | 4.7 | 3.4 |
| Writing its containers and logs back | 0.9 | 0.9 |
| Compaction, repair and moves: reads; writes and folders | 0.7; 0.9 | 0.7; 0.9 |
| Logs and checkpoints, for rounds and lookups | 0.6 | 0.9 |
| Showing that a disk works | 0.1 | 0.1 |

All of it is one machine, so there is no spread of machines to give.

## What stands in the way at 118

From the collection's compaction on, the busiest arm is 90 to 100% busy, and the rate is 104 to 116. No disk is full. A backup's typical stall doubles, to 0.8 s.
**The likely cause, not traced:** the largest clients have about 3 s for 2 GB, and cannot make up for that wait. A backup ends with four steps in a row: its last bundle,
its pointer blocks, a roll call and its root. If the commit carried the pointer blocks, two would overlap. That was not built.

The stall at the starving has little margin at either rate. In traced runs it was the verdicts, a failover, giving way, and then those four steps.
