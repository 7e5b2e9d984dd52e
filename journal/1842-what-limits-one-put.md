# 1842. What limits one put

**Problem.** A later night should run at 8 GB/s, and no rate or memory should be over 5% worse than at 128ae735. **8 GB/s, the memory and a new stream's rate are still missed,** and so are
the ratios to borg ([1541](1541-deltas-at-a-lower-cpu-cost.md)).

A trial build took its settings from the environment. One file of 2 GiB went to 16 nodes on a quiet machine, by turns: medians of three, with the worst rate. CPU is the client's.
Each row after the third has huge pages too.

| | New: MB/s | CPU s/GB | MB | Later: MB/s | CPU s/GB | MB |
|---|--:|--:|--:|--:|--:|--:|
| 128ae735 | 557 (547) | 4.54 | 103 | 2,381 (2,361) | 1.07 | 66 |
| Scanning jobs copy new leaves, and threads share compressors (**kept**) | 472 (472) | 5.50 | 120 | 2,118 (2,099) | 0.91 | 79 |
| And huge pages for the heap (**kept**) | 509 (497) | 5.36 | 124 | 2,294 (2,186) | 0.86 | 84 |
| A second thread for the network | 483 (472) | 5.66 | 122 | 2,294 (2,270) | 0.88 | 83 |
| 8 scanning jobs, not 4 | 487 (484) | 5.54 | 134 | 2,390 (2,385) | 1.00 | 94 |
| 30 MiB of compressed blocks, not 18 | 543 (522) | 5.58 | 136 | 2,229 (2,079) | 0.89 | 86 |
| Bundles of 4 MiB, not 8 | 548 (542) | 5.46 | 120 | 2,128 (2,128) | 0.91 | 80 |
| Compression in jobs of 512 KiB | 505 (468) | 5.61 | 132 | 2,158 (2,143) | 0.91 | 92 |
| Twice the window, and more of everything | 581 (549) | 6.24 | 229 | 2,327 (2,284) | 1.03 | 109 |

The second row's own gain was seen only on a busy machine, in one run: 69 MB for 81. I had expected the network's thread or the window to set the later night's rate, and neither does.
What does was not found. Of its 0.9 s, 0.03 pass before the scan and 0.1 after it, half of that in the commit.

Smaller bundles would restore a new stream's rate, but make more batches for every disk. More compressed blocks would too, for 12 MB. Reserving only a bundle's likely size
gained nothing on a busy machine. Of the 18 MB that a later night holds over 128ae735, 9 are the larger program's own pages.

| Percent of the client's CPU, before these changes, with AVX-512 | Later | New |
|---|--:|--:|
| zstd | 18 | 46 |
| Reading the file | 11 | 2 |
| Fingerprints of windows | 8 | 1 |
| Cuts, hashes and sums of new data | 8 | 17 |
| The allocator; page faults; copies | 12; 4; 4 | 8; 2; 4 |
| Sockets and TLS | 4 | 8 |
| The rest: the cache, the base, receipts and wake-ups, none over 2 | 31 | 12 |
