# 1620. Compacting ahead of need

**The problem.** A container was compacted at 25% of garbage, at 50% during backups, and at 5% only on a disk that was full already. So garbage
of 15% everywhere stayed until writes stopped, and was then removed at a third of the budget.

**The cure.** Each owner tells the survey what share of its room is free. The threshold is that share less 5, between 5% and 25%, and twice as
much during backups. Under 5% free, rewrites and checkpoints have no budget while backups run
([1621](1621-work-that-backups-wait-for.md)). That needs no memory of past nights, and stops by itself once 5% are free. I considered
letting each written byte earn the right to free one, and did not build it: it has the same equilibrium, and one more account.

**What failed first.** Each of these stopped writes in the scenario.

| Cause | Change |
|---|---|
| With all garbage gone the disk was still full, of logs whose checkpoints waited for the budget. | They are hurried too. |
| Compaction's own copies filled the disk, since sources are deleted only after the next survey. | A survey plans rewrites for a quarter of the free share. A sixteenth of the disk, up to 4 GiB, does not count as free. |
| On disks of 2 MiB the index is a tenth of the disk, and one checkpoint makes it full for a moment. | None. The scenario has larger blocks instead. |

**Measured.** 13 nodes of 1 GiB on one quiet machine, default budget. Half of the containers get 15% of garbage, and the moment that it has
expired one client writes 512 MiB of new data. The commits took turns.

| MB/s | Empty grid | 85% full | Writes stopped for |
|---|---|---|---|
| 6abab656 | 152, 150, 145 | 24, 21, 22 | 17, 20, 19 s |
| 1175da13 | 122, 99, 137 | 73, 90, 93 | 0 s |

So nothing stops, but the rate is 60, 91 and 68% of the empty grid's, where 90% was the target. Each byte freed costs six that are copied,
and here that happens during the backups. With 15 s of rest after the expiry the rate was 155 MB/s. That is one run: the other five reached
the benchmark's limit of 200 s before that phase ended, and I did not look into why. The second commit also has stripes and other changes, so
the empty grid's lower rate is not explained here.

**Cost.** A grid that is over 70% full copies more for each byte that it frees: up to 19 bytes, where it was 3.

## Scrubbing

A scheduled scrub had a tenth of the *node's* budget, and stood behind all other work: over 100 days for twelve disks of 20 TB. It now has an
eighth on each disk, and one task runs beside the rewrites, which on a full grid may never pause. By the limiter's arithmetic that is 26 days
on a node that always takes backups, and 9 on an idle one. A tenth would give 33. No real disks were measured.
