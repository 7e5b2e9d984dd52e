# 1980. The figures of 0.2.0

e143cafc took turns with 128ae735, 61067e5 and three peers on an idle machine with 32 cores, without AVX-512. The second of three rounds ran in reverse order.
[performance.md](../docs/performance.md) has the table. Two later changes, 2b8ce621 and abdea47f, were not measured.

To save time the stream had 1 GiB, where [1541](1541-deltas-at-a-lower-cpu-cost.md) had 2. The nights of 61067e5, and of restic and bupstash, were separate calls of `compare`
in each round. 61067e5 has no `local ls --all`, so `measuring/grid.py` must leave that flag out for it. borg's restores took 1.40, 3.43 and 3.63 CPU s a GB: its
start-up, which is subtracted, is large beside them.

| Target | Measured | |
|---|---|---|
| With `--whole`, of borg's CPU: a later night 0.20, all new 1.23, a restore 1.0 | 0.44, 2.3, 1.8 | **missed** |
| From a pipe, 0.24 | 0.57, with default settings | **missed** |
| By default: a file 0.25, a device 0.33 | 0.50; 0.54 for an open file | **missed** |
| One cached file at 8 GB/s | 2.2, and 2.7 with `--whole` | **missed** |
| A client holds at most 160 MiB | `put` held at most 124 MB. A terabyte was not run again. | met for 1 GiB |
| No workload of `bench` is over 5% worse | Below | **missed** |
| On 240 processes, 15 CPU s a GB and 1 read a MiB | 11.6 and 0.66, in one run | met |

1541 and [1801](1801-what-is-left-of-a-restores-cost.md) have the profiles.

## `bench` against 128ae735

`compare --tools gridvault baseline`, with six nights for `restore`. Medians of three, 128ae735 → e143cafc.

| | MB/s | CPU s/GB | Slowest 1%, ms | Clients' MB | Nodes' MB | Disk, MB |
|---|---|---|---|---|---|---|
| `first-night` | 888 → 860 | 12.5 → 12.9 | 1,208 → 1,248 | **614 → 679** | 1,133 → 1,081 | 719 → 719 |
| `night`, later | **5,168 → 4,228** | 1.83 → 1.50 | **430 → 541** | **596 → 871** | 1,151 → 1,170 | 1,426 → 1,429 |
| `one-stream`, new | 458 → 437 | 13.3 → 12.6 | 1,757 → 1,842 | **110 → 170** | **737 → 779** | |
| Later | 1,567 → 1,553 | 1.76 → 1.32 | 513 → 517 | **110 → 173** | **745 → 783** | 581 → 580 |
| `small`, in backups a second | 445 → 498 | 171 → 150 | 75 → 48 | **40 → 49** | **551 → 591** | **120 → 129** |
| `restore`, fresh | 1,129 → 1,155 | 5.49 → 5.07 | 356 → 348 | **353 → 420** | 847 → 857 | |
| Aged | 982 → 959 | 5.67 → 5.21 | 412 → 416 | **377 → 478** | **820 → 909** | 399 → 389 |
| Three nodes down | 1,067 → 1,111 | 5.58 → 5.01 | 374 → 364 | **370 → 488** | 769 → 799 | |

`night` was slower in every round, by 7, 26 and 18%. Such a night lasts half a second, so our guess is the commit's wait for a roll call. We did not profile it, nor the memory.
In `many-nodes` the slowest of six unchanged backups of 64 MiB took 0.52 s on 24 nodes and 0.61 on 240, against 0.05 and 0.22.

Not run: `bench overload`, and `nightly-bytes` since placement changed in ce2eea8c.
