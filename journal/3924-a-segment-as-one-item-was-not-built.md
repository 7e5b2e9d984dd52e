# 3924. A segment as one item was not built

**The plan** was one record in the cache, one lookup and one item for each unchanged segment, from the scan to its parent. It was estimated to save 0.25
CPU s/GB of a later night. It was measured first, since it would replace both formats of the cache.

## What it could save

A night in which nothing has changed, from a cached file of 2 GiB. The client takes 0.50 s/GB, and one profile divides that so:

| | s/GB | Would go |
|---|--:|---|
| The kernel, mostly its copy of the file | 0.23 | No |
| Fingerprints, of 96 KiB for each leaf of 64 | 0.08 | A third |
| Copies at the seams between two reads | 0.03 | No |
| Each leaf's records, lookups and allocations; each job's wake-up | 0.16 | Most of the first, about 0.09 |

So the most is about 0.12, and only where a segment of 4 MiB is unchanged. The bench changes 5% of a stream in scattered places. Going by the items that
reach the placer, about half of its segments change, which leaves 0.06 of 1.40, or 4%. No symbol in that last row has over 2% of the client's time, so no smaller
change takes much of it either. From the encoder on, an unchanged segment is one item already.

**Why a later night misses a third of borg's CPU.** That is 1.09 s/GB. The night's 6.5% of new data cost 0.69, and reading and fingerprints 0.31. That leaves 0.09 for
all bookkeeping in the client and the grid, where there is 0.40. The new data must get cheaper first. A fifth of its cost is zstd, whose faster
settings would store more, and change the addresses of sealed leaves.

It is worth building for streams of which under 1% changes, in few places: there it would be a fifth of the client's CPU.

## Other things that were looked at

- **The sums of slivers** are 4% of new data's CPU: 60 ns to cut a sliver, and 56 for its MAC. Both are bound by latency. Other rules would void every cache.
- **A pipe from `cat`.** On a busy machine the reader spun for 0.5 s/GB on the pipe's lock, which the writer holds while it allocates pages. Not mended.
- **A put of 3 KB** takes 14 ms of CPU, of which 38% are its 1,010 page faults. Not mended.
