# Content-defined chunking: MinCDC against FastCDC

*2027-01-04*

## The problem

A later night should cost about 0.8 CPU seconds per GB: one read, one chunking pass and one hash of each byte. Cutting
is also the one step of a stream that cannot be shared among cores, so it caps a single backup's rate. Cut points become
a format, and speed must not be bought with worse deduplication.

## What was tried

A throwaway program cut an old and a new version of each input, and counted the bytes of the new one in chunks that had
not been seen. One core of an AMD EPYC with AVX-512, shared with other work; data in memory; best of three passes.
fastcdc 5.0.0 (`v2020`) and mincdc 0.1.0. FastCDC rounds its target to a power of two, so its minimum and maximum were
varied to get near a mean of 64 KiB.

Each cell is **new bytes** (mean chunk in KiB, GB/s).

| Input | FastCDC 16/64/256 | FastCDC 0/64/96 | MinCDC 32 to 96 | The same, ties broken |
|---|---|---|---|---|
| 512 MiB of noise, 100 bytes replaced every 2 MiB | 4.82% (78, 3.4) | 5.09% (63, 2.7) | 3.24% (66, 26) | 3.24% (66, 20) |
| The same, runs of 4 KiB to 2 MiB replaced | 5.89% (78, 3.4) | 6.06% (63, 2.7) | 5.49% (66, 24) | 5.49% (66, 20) |
| Tar of Debian's Linux 6.1.196, then 6.1.197 | 66.3% (94, 3.2) | 63.8% (66, 2.7) | 62.5% (60, 28) | 63.1% (64, 20) |
| Their files, without tar's headers | 0.17% (91, 3.2) | 0.15% (64, 2.7) | 0.11% (60, 25) | 0.11% (64, 18) |
| Tar of OpenJDK 17.0.19, then 17.0.21 | 48.2% (83, 3.3) | 48.3% (64, 2.7) | 45.5% (60, 23) | 45.9% (66, 9.3) |
| Tar of PostgreSQL 15.18, then 15.20 | 84.9% (78, 3.4) | 84.3% (63, 2.7) | 82.4% (61, 24) | 82.4% (64, 14) |
| 128 MiB of the letters ACGT, a deletion every 2 MiB | 6.51% (79, 3.4) | 7.30% (64, 2.7) | **92.0%** (32, 16) | 4.76% (66, 3.0) |
| A table of two-digit numbers and three words, likewise | 5.62% (78, 3.1) | 6.74% (64, 2.6) | **68.6%** (33, 15) | 4.38% (65, 13) |
| Zeros with one byte set in each 4 KiB, likewise | 99.2% (256, 2.9) | 99.2% (96, 2.7) | 34.8% (34, 13) | 36.6% (34, 9.7) |

FastCDC with smaller chunks does find a little more. At 32/32/256 (mean 48 to 56 KiB, 6 to 8.5 GB/s) it left 2.46% and
5.12% of the first two inputs and 60.4% of the Linux tar, for 15 to 37% more blocks.

Other reaches for MinCDC, on the second input: 48 to 80 KiB left 6.85%, being slow to fall back into step; 24 to 104
left 5.34% and 16 to 112 left 5.39%, but those two were slower, and worse on small edits (3.39% and 3.68%).

## What failed

On noise and on all the real files, plain MinCDC beat FastCDC at six to ten times the speed, and it was committed
(38c9e9e). But it looks at only 4 bytes, and takes the first of equal minima. Where data has few different 4-byte grams
the best one is everywhere, every cut falls just past the minimum size, and one deletion spoils nearly all that follows.
None of the packages showed this; it took inputs made for the purpose. A dump of a narrow database table is such data.

## The choice

MinCDC from 32 to 96 KiB. A second vectorised pass (`memchr::memmem`) finds the other places where the best gram occurs,
and a hash of the 64 bytes before each decides among them (78c6c35). At about the same mean it deduplicates better than
FastCDC on every input above. It costs 0.05 to 0.11 CPU seconds per GB on real files where FastCDC costs 0.3, and on the
worst input tried it is as fast as FastCDC always is.

A run of one byte is a rule of its own, since all its contexts tie too: it is cut at 256 KiB or where it ends. A leaf
that equals the one before is not hashed again.

Very sparse data still deduplicates poorly after a shift, with any of these. It compresses to almost nothing.

Not tried: predicting cuts from the previous backup. Cutting is now a small part of the cost, and hashing would remain.
