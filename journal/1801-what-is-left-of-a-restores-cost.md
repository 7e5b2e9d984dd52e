# 1801. What is left of a restore's cost

After [1800](1800-a-restore-fetches-deltas-ahead.md), four aged restores of 0.4 GB in all cost 5.25 CPU s a GB, and borg's 2.85 beside them. One fresh GiB costs 3.6: 2.0 in the grid and 1.6 in the
client. **Borg's cost is missed,** as in [141](141-the-bound-on-a-restore.md). The machine was a busy EPYC with AVX-512.

| Of the grid's time for a fresh GiB | | Of the client's | |
|---|--:|---|--:|
| Sockets and wake-ups, in the kernel | 27% | zstd | 38% |
| Filling the page cache, and copying out of it | 17% | Writing the pipe | 15% |
| Five copies, three of them around rustls, none over 3% | 11% | BLAKE3 | 12% |
| The cipher; both checksums | 5%; 2.5% | The connection | 14% |
| The allocator | 8% | Page faults, which are up to 20% of a short restore | 5% |

The rest is tasks, messages and the idle grid.

## Settings that gain nothing

CPU s a GB for the fresh GiB, the median of six by turns.

| | Grid | Client |
|---|--:|--:|
| As it is | 2.01 | 1.57 |
| Batches of 17 MiB for 12 | 2.00 | 1.58 |
| The gateway writes 512 KiB at a time for 128 | 2.00 | 1.57 |
| It puts blocks together on its own thread | 2.03 | 1.59 |
| The client reads 256 KiB at a time for 96 | 2.01 | 1.60 |
| HTTP/2 frames of 128 KiB for 512 | 2.04 | 1.58 |
| Jobs of half the size; of twice | 2.02; 1.99 | 1.67; 1.62 |
| No huge pages in `get` | 1.99 | 1.75 |

We had guessed that messages and wake-ups were the cost. By these figures, what is left goes by the bytes.

Direct reads of 256 KiB took 0.2 s a GB in a small test, against 0.73 through the page cache, however that was advised. They would save 0.26 of the 3.6. They were left out
for the reasons of [096](096-one-way-to-read-a-disk.md), and since hard disks depend on what the cache keeps.
