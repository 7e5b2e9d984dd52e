# The memory allocator: glibc against jemalloc and mimalloc

*2027-01-04*

> **Partly overturned.** The allocator is still glibc's, but it is now tuned to keep freed memory until the node is idle
> ([029](029-write-path-cpu.md)).

## The problem

In the benchmark of the transports, a 1 MiB gRPC call cost 4.3 ms of CPU with glibc's allocator, 1.8 ms with mimalloc
and 2.0 ms with jemalloc (one run, side by side). That suggested changing the allocator of the daemons.

## What was tried

`bench first-night --size 1GiB --clients 16` on 16 nodes at 3625412, with the allocator chosen by `LD_PRELOAD` (Debian's
mimalloc 2.0 and jemalloc 5.3) or by glibc's environment variables. The four grids ran at once, twice. It was a
development build, and the 32 cores had a load of 150 to 185, so only the comparison means anything.

| Allocator | Grid, CPU s per GB written | Sum of the nodes' peaks, MB | Largest node when new, MiB | And 11 s after the run |
|---|---|---|---|---|
| glibc | 26.5, 28.0 | 739, 570 | 16 | 56, 44 |
| glibc, one arena that keeps 16 MiB | 25.9, 25.8 | 626, 510 | 16 | 51, 42 |
| jemalloc | 31.0, 29.8 | 995, 973 | 19 | 51, 52 |
| mimalloc | 33.9, 33.1 | 1,075, 843 | 18 | 51, 56 |

## The choice

Change nothing. The small benchmark pointed the wrong way: on a grid, both other allocators cost more CPU and more
memory. Tuning glibc gained a little, which two such runs cannot tell from noise.

Two things are open. The runs were short, which may count against allocators that pay once for a larger heap, so repeat
this with a release build on a quiet machine. And a node that has just worked stays above the 40 MiB that an idle one
should need, whichever allocator it has.

## Later

On a quiet machine, tuning glibc did gain, and daemons now trim the heap when they fall idle: see [the write
path](029-write-path-cpu.md).

With a release build and `bench night`, mimalloc, jemalloc and glibc with huge pages were tried once more, twice each,
on a busy machine. Later nights cost the grid 1.10 and 1.04 CPU s/GB as it is, 1.49 and 1.05 with mimalloc, 1.16 and
1.03 with jemalloc, and 1.07 and 1.00 with huge pages. Nothing changed.
