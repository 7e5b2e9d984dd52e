# Baseline benchmarks against restic and borg

*2027-01-04*

Commit `61067e5028469045ae4fdb6b7f7758bad04f7fff`. An otherwise idle virtual machine: 32 cores of an
AMD EPYC without AVX-512, 125 GiB, Linux 6.18, ext4 on one disk that writes 1.3 GB/s and syncs in 0.27 ms. restic
0.14.0, borg 1.2.4, Rust 1.95. The grid is 16 node processes on that one disk.

```sh
scripts/compare --workloads NAME --repeats 3    # for each of the five
```

Median (worst) of three. CPU is seconds per logical GB, less the tools' start-up. `pipe` is Gridvault through `put` and
`get`.

| Phase | Tool | MB/s | CPU | of it, grid | Clients' MB | Median s/GB | Slowest 1% | Disk MB |
|---|---|---|---|---|---|---|---|---|
| `night`, later | gridvault | 3156 (2582) | 4.26 (4.69) | 2.85 (3.19) | 870 (948) | 1.76 (1.85) | 2.54 (3.16) | 1373 |
| | pipe | 2314 (1801) | 5.24 (6.44) | 3.26 (4.03) | 336 (392) | 2.31 (2.8) | 3.11 (4.21) | 1373 |
| | restic | 453 (420) | 15.9 (18.3) | | 2288 (2368) | 10.1 (11.5) | 16.4 (18.3) | 1295 |
| | borg | 489 (436) | 4.79 (5.96) | | 611 (611) | 8.96 (9.69) | 13.9 (14.2) | 1334 |
| `first-night` | gridvault | 825 (625) | 19.1 (26.1) | 13.5 (18.9) | 534 (552) | 9.62 (12) | 15.3 (18.5) | 1401 |
| | pipe | 811 (694) | 21.3 (26.7) | 14.4 (18.2) | 598 (598) | 8.25 (10.4) | 11.6 (15.4) | 701 |
| | restic | 337 (317) | 27.8 (41.8) | | 2456 (2724) | 16.8 (20.9) | 26.7 (34.5) | 451 |
| | borg | 375 (308) | 5.56 (6.15) | | 610 (611) | 11.3 (14) | 14.3 (18.6) | 445 |
| `one-stream`, first | gridvault | 496 (424) | 26.1 (30) | 20.7 (24) | 205 (231) | | | 1126 |
| | pipe | 528 (451) | 28 (31.2) | 21.3 (23.8) | 81 (83) | | | 564 |
| | restic | 150 (149) | 23.9 (24.5) | | 392 (414) | | | 448 |
| | borg | 126 (99.5) | 6.11 (7.65) | | 76 (76) | | | 494 |
| `one-stream`, later | gridvault | 1317 (916) | 4.36 (6.36) | 3.3 (4.9) | 236 (249) | | | |
| | pipe | 721 (615) | 7.95 (8.91) | 5.63 (6.24) | 42 (50) | | | |
| | restic | 151 (149) | 11.6 (11.9) | | 320 (343) | | | |
| | borg | 148 (135) | 4.51 (5.31) | | 76 (76) | | | |
| `restore`, fresh | gridvault | 595 (565) | 20.1 (21.9) | 17.6 (19) | 245 (287) | 5.22 (5.64) | 7.27 (7.51) | |
| | pipe | 524 (393) | 17.7 (21.8) | 14.4 (17.6) | 170 (171) | 5.7 (6.71) | 7.72 (8.41) | |
| | restic | 191 (181) | 4.54 (4.67) | | 642 (644) | 14.4 (16.1) | 20.6 (21) | |
| | borg | 301 (300) | 2.02 (3.54) | | 305 (305) | 8.83 (10) | 12.7 (13.3) | |
| `restore`, aged | gridvault | 676 (436) | 19.4 (25) | 17.2 (22.4) | 445 (456) | 5.16 (8.05) | 7.74 (11.3) | 392 |
| | pipe | 465 (456) | 20.5 (23.5) | 17.2 (19.8) | 165 (169) | 5.78 (6.62) | 7.72 (10.1) | 361 |
| | restic | 177 (167) | 5.9 (7.99) | | 666 (667) | 18 (18.8) | 22.4 (27.3) | 584 |
| | borg | 279 (272) | 2.97 (3.6) | | 305 (305) | 9.23 (10.9) | 14.4 (18.2) | 708 |
| `restore`, 3 down | gridvault | 603 (572) | 20.7 (21.7) | 18.2 (19.2) | 449 (462) | 5.15 (5.22) | 8.1 (8.22) | |

The two disk figures that are twice the pipe's were taken before the journals had emptied. A restore made 84 disk reads
a MiB when fresh, and 114 when aged. The clients sent 143 MB on the later nights of `night`, and 512 MB in
`first-night`.

| `small` | Backups/s | Median ms | Slowest 1%, ms | CPU ms each |
|---|---|---|---|---|
| gridvault, top rate | 355 (308) | 20.9 (23.2) | 61.5 (83.4) | 23.9 (25.3) |
| gridvault, half of that | 175 (153) | 17.2 (18) | 44.4 (46.6) | 31.5 (34) |
| pipe | 116 (112) | 48.5 (53.4) | 116 (117) | 64.9 (65.6) |
| restic | 7.35 (0.513) | 896 (923) | 1426 (44081) | 713 (760) |
| borg | 15.2 (12) | 457 (557) | 975 (1114) | 459 (557) |

## Against the targets

It is faster than both on the clock, by using many cores. It misses every target for CPU, mostly in the grid.

| Target | Measured | |
|---|---|---|
| `night`: 1/2.5 of borg's CPU, and 1/6 of restic's | 1/1.12 (worst 1/0.89), and 1/3.9 (1/3.1) | missed |
| `night`: the grid at 0.25 | 2.85 | missed, 11 times over |
| `night`: wire within 1.1 times the new compressed bytes | the table does not print the latter | not judged |
| `first-night`: the grid at 3, and the disk the limit | 13.5 | missed |
| `one-stream`: 8 times borg's rate | 7.9 (6.8) | missed, narrowly |
| `one-stream`: 128 MiB in the client | `put` 83 MB; the bench's own process 249 MB | met by `put` only |
| `restore`: no more CPU than borg | 7 to 10 times as much | missed |
| `restore`: aged, and with 3 down, at 70% | 114% and 101% of fresh, by the medians | met |
| `small`: slowest 1% under 10 syncs and 20 ms, or 23 ms | 44 ms | missed |
