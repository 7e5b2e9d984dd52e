# 3982. Stripes at idle times, and a restore that waits less

**Problem.** After 30 nights a restore made 11 to 27 disk reads a MiB. Each new block lies on nine disks, and only compaction made
stripes, which waits for a quarter of garbage.

## When to make stripes

| Option | Verdict |
|---|---|
| Each write is a stripe | Not built. [1500](1500-compaction-makes-stripes.md) counted a gain of 3 to 5%: a night's small write still covers nine disks. A batch that is in doubt, or drops a duplicate, would have stripes to deal with. |
| Odd container numbers mean "striped" | Half of an old grid's containers have one by chance. |
| **An idle leader reads its index, and rewrites the containers that are mostly loose** | Chosen. No format changes, and it is an ordinary rewrite under R11 and the budget. |

A supernode waits for 4 MiB of loose blocks, 12 sound files of every container, and disks that are at most 70% full. Fuller ones compact
early anyway. Striping sorts the blocks by parity and size, so at most two stay loose and no container is due twice. It also sorts them by
domain, whose gain was not measured.

**What it costs.** All new data is read and written once more: for 1.9 GB on the disks, 8 to 18 CPU s and 60 to 100 s of 16 arms. A split must
recode what it could have copied. Two of the limits with four bad disks now hold for all data: an old drive does not make up for the fourth
loss, and rot on four disks spoils every block that lies across it. **A node that takes a backup every minute never stripes.**

**Wrong guesses.**

- Three seconds without a write counted as idle. That is any pause in a night, and it raced with a test that spoils fresh blocks. It is a minute.
- Every rewrite sorted by parity. One bad sector beside four lost disks then cost three backups of a scenario, where it had cost one. Only
  striping sorts now, and that cost is its own.
- A window of 96 MiB took `get` to 129 MiB, over its promise of 128. It is 72.

## What a restore waits for

With stripes, the aged image kept only 2 of 16 arms busy. Its calls showed why: the deltas of 36 MB took four reads in turn, one group
after another, and the first two groups were tiny since the link's pace went by their content. So three groups are fetched at once, each
sized by what the last one saved. A batch's jobs also share the bases that they have opened. **Neither was measured by itself.**

A leader reads a delta's bases from its own disk. While the nights were still in its log, that was 15 to 60% of a restore's reads at 9d180e52,
and up to 80% with stripes.

## Measured

`scripts/bench/aged-restores`, plain backups, one run each on a machine with a load of 50 to 90. The second row has only the stripes and the
walk of [3981](3981-one-walk-and-a-plan.md), with eight batches under way, and its leaders seem to have had checkpoints.

| MB/s (reads a MiB) | PostgreSQL | Files | tar | Documents | Image | All at once |
|---|--:|--:|--:|--:|--:|--:|
| 9d180e52 | 70 (11.2) | 21 (11.9) | 18 (15.0) | 28 (12.2) | 9 (27.1) | 52 (15.4) |
| With stripes | 109 (3.3) | 45 (3.1) | 73 (2.8) | 57 (2.8) | 60 (3.3) | 142 (3.6) |

Another grid with stripes, whose nights were still in its logs, got 12 to 83 MB/s and 3 to 18 reads with the concurrent groups. Its leaders did
not yet read neighbouring batches together.

## The last restore of a crowd

A gateway that loses packets sends waiting reads on. After a crowd it wanted evidence from a read that had begun 6 s after the waiter, which
the last stream could never get: 40 restores took 57 s. Older evidence now does once the crowd has gone, and they take 41 s. Sending on after
each slow read changed nothing. With its seeds shifted by two the scenario still takes 58 s, since reads that are already running stay.
