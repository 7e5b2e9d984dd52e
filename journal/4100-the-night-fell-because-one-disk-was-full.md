# 4100. The night fell because one disk was full

**Problem.** After the changes of [4041](4041-the-night-after-the-first-changes.md), `night timetable` held its rate through the faults, and then fell.
These are the runs of 2efa0bf9, on 32 cores, each with a new seed. The host was contended during the first.

| | At 59 MB/s a disk | At 118 | Mark |
|---|---|---|--:|
| Bytes done, % | 93.5, 87.5, 92.3 | 65.8, 64.3, 70.7 | 98 |
| Worst 10 s, % | 16.0, 20.2, 19.6 | 8.4, 1.7, 6.7 | 70 |
| Longest stall, s | 41.6, 57.3, 38.6 | 72.2, 51.2, 61.9 | 5 |
| Terms ended, but for growth | 69, 67, 70 | 72, 67, 71 | 70 |
| Failed or wrong; settled after, s | 0; 16, 15, 16 | 0; 33, 31, 33 | 0; 180 |
| The rate falls from, s | 170 to 190 | 60 to 70 | |
| Arms busy, mean % | 46, 45, 46 | 63, 61, 65 | |
| Arm seconds a GB | 9.6, 10.1, 10.1 | 9.8, 9.7, 9.4 | |
| The grid is full by at most, % | 75, 74, 75 | 78, 77, 77 | |

## The cause

Two trials of the same program, with `--nodes 24 --clients 48 --size 1024 --seconds 120 --seed 1` on 11 cores of a busy machine. They store the same
bytes, and differ in their room. The first had a slower build, and was short of CPU throughout.

| | `--disk 768` | `--disk 1024 --full 37` |
|---|--:|--:|
| The fullest disk; the median one then, % | 84; 78 to 81 | 77; 72 |
| Disks that refuse backups | 1 or 2, from 101 s | None |
| Longest stall, s | 31.2 | 4.7 |
| Bytes done, % | 75.8 | 100 |

**One full disk stops nearly every backup.** It is in a quarter of the supernodes, a changed pointer block goes to its old home, and a refused client
pauses for up to 2 s. A disk was full at 84%, because it kept twice its metadata free and counted its journal. And the work that frees room was slow.

## The cures

Those in the store and the budget are 425dda88, 84bf9f51 and d27869af. These are the planner's and the mover's:

| Cure | Why | Gain by itself |
|---|---|---|
| The fullest disks give first, and the emptiest stand in | Shares are level, but bytes differ by several points. | Unit tests only |
| Four slots move onto a disk at once, not eight | A slot frees its old disk only once all of it has moved. | Not measured |
| A move that is in a hurry copies nine containers at once, not three | Each copy waits in a busy disk's queue. By the moves' times, a new disk got 23 MB/s. | At 118 the fullest disk reached 84%, not 89. One run each ([4101](4101-what-a-failover-made-every-backup-wait-for.md#the-runs)). |
| On nearly full disks, splits wait for moves, and count the containers that they hold twice | A split takes room, and holds up the moves. | Unit tests only |
| A stand-in's borrowed slots count when it is to take more | It looked light, and got moves that levelled nothing: 4 terms in the roomy trial, which had 71. | With the next, 65 to 67 terms in four runs |
| No leader leaves a node that leads no more than others that are left alone | A split made the same load count as too much. | Unit test only |

**A wrong guess:** that splits filled the disks. The timetable's grid has 64 supernodes before and after it grows, so nothing splits. Grids of other sizes do.

**Not built: backups that go round nearly full supernodes.** A leader could answer `Stalled` for new bundles. But three disks are in 60% of all supernodes, so
only about three can be spared. By arithmetic that gains two points of room, and it costs deduplication and even arms. One full disk still stops the grid.

**No scenario** shows a nearly full grid that grows under backups. The one that was tried had full disks before it grew, and was dropped.
