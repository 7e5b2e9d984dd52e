# 4130. Each urgency has its own share of a disk

**Problem.** With the budget of [3833](3833-a-budget-of-each-disks-time.md), a tiny grid on slow, busy disks took minutes to be healthy again, and to collect
([4013](4013-breaking-the-cures-and-the-new-write-path.md)). Every rest and every piece was logged in `outside-check/run --disks hard --phases slow-node --nodes 15 --seed 40107`.

| Cause | Cure |
|---|---|
| All urgencies shared one average. While a round or a checkpoint kept it over a fifth, a repair rested for up to a second after a piece of a millisecond, and a move for 3.2 s. On small disks a rewrite fills its 12 owners one by one, with such a rest at each. | One average for each urgency. 3833 had rejected that as more state. |
| Clients waited for a disk a third of the time. That counted as no idle time at all, so work took a fifth and the disk idled for half. | Work that somebody waits for gets all the time in which no client waits. |
| Moves come before rewrites in a leader's list, and had a sixteenth even while `gc`, a split or a filling disk waited behind them. Found by reading. | Moves and rewrites have one urgency, the highest that any of them needs. |

**Why a larger share costs clients little.** A batch waits for the worst of 12 disks, and at each for at most one piece. With a share *b*, its mean wait is
1 − (1 − (1 − *b*)¹³) / 13*b* pieces: 0.30 at a sixteenth, 0.64 at a fifth, and 0.85 at a half. So only work that can wait for the day is worth holding back.
The least shares rose too: a quarter, a half and two thirds. Work that frees space is hurried from 20% of free room on, where that began at 5%.

## What each change gains

The outside check, one run each, on a busy machine:

| | Load average | Healthy after three nodes return, s | `gc` amid that, s |
|---|--:|--:|--:|
| 4de0bab8 | 150 to 240 | 132 | 165 |
| An average for each urgency, and one urgency for moves and rewrites | 60 to 80 | 48 | 63 |
| … and the idle time | 80 to 104 | 25 | 49 |

In the last run nothing rested at all. Before there was a budget of time, other runs took 11 to 18 s and 58 s.

The simulator's `disk_time.rs`, in virtual seconds:

| | The old shares, in one average | Now | Limit of the test |
|---|--:|--:|--:|
| Three nodes return | 28 | 13 to 14 | 23 |
| A rebuild | 70 | 20 to 26 | 45 |
| A collection | 111 | 62 to 63 | 90 |

**A wrong guess:** that the shared average was all. The first scenarios, with quicker disks, gave the same times with it and without.

## The simulator's hard disks

A simulated job sends its result before its time is paid, and only the waking of its task is held back. A journal that a new request woke saw its sync end at once, and
took the disk for an SSD for good. `Hardware::has_exact_disk_times` holds back the result itself. The older scenarios keep their timing.

## For small disks

- The journal counted towards a disk's being full, though the reserve is meant to hold it. Up to a quarter of the reserve no longer counts against `--capacity`.
- While backups come in, compaction takes the containers with the most garbage first.
- A file's pieces are written through without a sync for each (34c0ef3b). That saves three of a container's four commits of the file system.

These three were not measured one by one.
