# 4162. Later nights on separate machines

**The questions.** After the cures of [4161](4161-what-only-separate-machines-showed.md), and those made on one machine: do 240 nodes keep their promises beside the fault test's checker, and does
the full size now bear 59 MB/s a disk? [4160](4160-the-night-on-separate-machines.md) has the method. Each run was made once.

**All machines are virtual, with tunnels and unequal processors, and their hosts were busy.** A mean of 12 to 17% of the stores' time was stolen, and up to 48% of one machine's. So no run kept every machine
under 60%, and none separates a fault of the grid from a fault of its machines.

## What stands in the way

1. **Every commit waits for a roll call of the whole grid,** and so for its slowest machines. In the second run at full size the arms were 45% busy, and a typical commit took 4 s. Four stores of 84 had 63% of the
   time of late appends, and were the latest in roll calls. Roll calls failed a few supernodes for a late disk again and again, and each such call lasts 2 s. A commit should ask only the supernodes that hold its tree.
   That needs a summary of homes in each pointer block, which is a change of format.
2. **A round of collection takes 60 to 150 s among 1,024 supernodes,** and 5 to 28 s among 256. Each level waits for the slowest leader. Meanwhile up to five disks of one node were 100% busy, and temporary files
   were read. I infer that their rounds had spilled, and that each of 1,024 leaders pulled its share with seeks of its own. A kernel's cache would help, and the emulation has none. A real grid has hours for a round. Here `gc` never ended.
3. **Growth ends a term for each slot that moves,** 13 to 17 a second at full size, and then splits supernodes about one at a time. 22 splits were not done 100 s after the night, on idle disks.
4. **Many nodes behind one tunnel fail together.** With twelve on a machine, the slowest 1% of round trips took 0.5 s, and terms ended by the machine.

Not run: `sync --follow` to a second grid, a rate above 59, and all clients connected at once. While they caught up, 240 disks bore 95 MB/s each for 10 s with arms 60% busy, and 1,008 bore 94 at 77%.

## 240 nodes, beside the checker

84bf9f51 with the cure for starved gateways. The checker orders a collection every 15 s or so and a scrub every 45 s, which `night` does not have. Two disks were wrongly called slow at the freeze.

```text
240 nodes with 240 disks, 12000 clients, 60 machines: 59 MB/s a disk, seed 24002
MB/s a disk: mean 56.7; each 10 s 53 58 58 58 56 58 60 60 59 60 59 56 57 48 17 60 75 48 47 68 62 50 66 69
stalls: median 1.8 s, 99% 10.9; longest 3.4 4.7 4.5 2.3 6.0 6.7 7.2 4.5 8.7 5.5 4.1 4.9 9.2 8.3 17.6 22.1 8.5 8.9 13.2 19.8 8.7 9.7 11.8 3.1 9.4
arms busy: mean 65%, busiest 84%, longest queue 0.3 s; busiest % each 10 s 64 93 83 81 79 83 88 87 90 88 94 94 98 100 99 99 95 98 98 99 99 98 89 96
a GB: 13.4 arm s, 1355 seeks; 7.0 arm s more in the 195 s after. Arm s/seeks/MB:
  read container 3.1/250/161, log 0.6/58/13, checkpoint 0.6/58/23, other 0.1/14/0
  write journal 6.5/760/59, container 0.6/43/37, log 0.2/22/10, checkpoint 0.1/10/9, draft 0.8/46/72, folder 0.1/7/0
  commit journal 0.1/14/1, draft 0.1/15/1, folder 0.4/43/2
27408 backups read 3305.5 GB: 6.4% new, 3.0% sent
generator: the worst client waited 37% for its data, and woke 0.51 s late
full: 50% to 41%, 70% at most; at the end healthy, 0 slots moving, 0 planned
Every promise was kept.
MISS  bytes done by 250 s: 96.7% of the offer (at least 98%)
MISS  worst 10 s: 22.0% of the offer, from 139 s (at least 70%)
MISS  longest stall: 22.1 s (at most 5)
MISS  terms ended: 150, and 368 for growth (at most 52, for 48 bad slots)
pass  afterwards: 0 failed or wrong, settled after 104 s (none, 180 s)
pass  restored and compared: 528 GB (all)
```

| The night and its limits | s | Counted from |
| --- | --: | --: |
| It took, to the last acknowledgement | 254 | 3306 GB |
| The clients' pace | 240 | 59 MB/s for each of 240 disks |
| Arms, for the work that they did | 195 | 46919 arm s, with repair and collection |
| Arms, for the bytes alone | 3.7 | 99 GB sent, written once as 12 for 9, with no seek |
| Cores of the stores | 141 | 27089 CPU s on 192 cores |
| Cores of the clients | 146 | 12853 CPU s on 88 cores |
| Cores of the coordinator | 104 | 832 CPU s on 8 cores |

| Finished after, s | Count | Half | 90% | Last |
| --- | --: | --: | --: | --: |
| Forming: machines | 60 | 4.6 | 4.8 | 4.8 |
| Tokens: machines | 11 | 45.4 | 50.7 | 55.3 |
| Earlier versions: machines | 11 | 140.9 | 151.1 | 152.3 |
| Restart on hard disks: machines | 1 | 25.5 | 25.5 | 25.5 |
| Collection: machines | 1 | 330.1 | 330.1 | 330.1 |
| Restoring all: machines | 11 | 95.8 | 131.2 | 133.1 |
| The night: machines | 11 | 252.5 | 253.7 | 254.3 |
| The night: busy clients | 480 | 242.5 | 245.5 | 254.3 |
| After the kill: supernodes | 13 | 75.1 | 95.1 | 105.1 |
| After the freeze: supernodes | 13 | 83.1 | 91.1 | 91.1 |
| After the growth: supernodes | 233 | 47.6 | 57.1 | 76.1 |

| Requests, s | Count | Typical | Slowest 1% | Worst |
| --- | --: | --: | --: | --: |
| A backup's longest stall | 27408 | 1.840 | 10.936 | 22.137 |
| From its last byte to the acknowledgement | 27408 | 1.839 | 10.936 | 22.137 |
| From when it was due to the acknowledgement | 27408 | 1.856 | 18.675 | 92.471 |
| An arm's queue | 60640 | 0.006 | 0.083 | 0.346 |
| A round trip between machines | 14460 | 0.004 | 0.112 | 0.801 |
| The grid's status | 264 | 1.082 | 2.680 | 4.578 |
| A query at a gateway (mean 0.090) | 156804 | ≤ 0.02 | ≤ 2 | ≤ 10 |
| A write at a gateway (mean 0.299) | 119129 | ≤ 0.5 | ≤ 2 | ≤ 10 |
| A read at a gateway (mean 0.059) | 92404 | ≤ 0.05 | ≤ 0.5 | ≤ 5 |
| A root at a gateway (mean 0.725) | 57625 | ≤ 0.5 | ≤ 10 | ≤ 30 |

| Cores' time | Computing | In the kernel: sockets, pipes, files | Tunnels | Stolen | Idle | The busiest machine |
| --- | --: | --: | --: | --: | --: | --: |
| Earlier versions: stores | 8% | 7% | 19% | 13% | 53% | 72% |
| Earlier versions: clients | 31% | 16% | 5% | 7% | 41% | 77% |
| Earlier versions: coordinator | 4% | 2% | 6% | 7% | 81% | 19% |
| The night: stores | 12% | 8% | 21% | 14% | 44% | 79% |
| The night: clients | 21% | 20% | 8% | 9% | 43% | 75% |
| The night: coordinator | 8% | 5% | 13% | 15% | 59% | 41% |
| Restoring all: stores | 7% | 6% | 15% | 14% | 58% | 73% |
| Restoring all: clients | 27% | 16% | 10% | 11% | 36% | 88% |
| Restoring all: coordinator | 3% | 3% | 5% | 16% | 72% | 28% |

| A busy client's waiting | Share |
| --- | --: |
| `put` took no data | 9% |
| For the acknowledgement | 36% |
| For the generator | 3% |
| For the next byte to be due, or a process to start | 53% |

| From second | MB/s a disk | Commit: typical, 1% | Stall | Arms %: mean, most | Stores % | Clients % | Coordinator % | Round trip, ms | Supernodes | Terms ended | Moving | Epoch |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 0 | 53 | 1.46, 2.77 | 3.4 | 45, 64 | 46, 86 | 55, 79 | 40, 40 | 3, 42 | 256 | 0 | 0 | 2 |
| 10 | 58 | 1.34, 4.05 | 4.7 | 61, 93 | 47, 87 | 55, 75 | 37, 37 | 4, 46 | 256 | 0 | 0 | 4 |
| 20 collection | 58 | 1.17, 2.95 | 4.5 | 60, 83 | 45, 86 | 57, 74 | 34, 34 | 3, 42 | 256 | 0 | 0 | 5 |
| 30 | 58 | 1.12, 2.01 | 2.3 | 64, 81 | 48, 80 | 57, 71 | 34, 34 | 3, 31 | 256 | 0 | 0 | 7 |
| 40 starving | 56 | 1.68, 5.84 | 6.0 | 64, 79 | 49, 77 | 61, 78 | 34, 34 | 3, 42 | 256 | 24 | 0 | 8 |
| 50 | 58 | 1.30, 3.29 | 6.7 | 66, 83 | 54, 86 | 64, 93 | 40, 40 | 4, 70 | 256 | 0 | 0 | 9 |
| 60 | 60 | 1.48, 3.99 | 7.2 | 75, 88 | 58, 88 | 65, 90 | 39, 39 | 5, 98 | 256 | 0 | 0 | 9 |
| 70 | 60 | 1.29, 3.20 | 4.5 | 73, 87 | 56, 88 | 65, 93 | 47, 47 | 5, 82 | 256 | 0 | 0 | 10 |
| 80 kill | 59 | 1.48, 5.12 | 8.7 | 70, 90 | 53, 86 | 61, 89 | 48, 48 | 4, 85 | 256 | 13 | 13 | 10 |
| 90 | 60 | 1.23, 3.34 | 5.5 | 71, 88 | 53, 87 | 58, 85 | 39, 39 | 4, 53 | 256 | 0 | 12 | 11 |
| 100 | 59 | 1.29, 2.60 | 4.1 | 80, 94 | 54, 86 | 57, 72 | 39, 39 | 4, 65 | 256 | 0 | 12 | 11 |
| 110 | 56 | 1.68, 4.06 | 4.9 | 82, 94 | 56, 89 | 59, 87 | 34, 34 | 5, 148 | 256 | 0 | 12 | 12 |
| 120 | 57 | 1.84, 5.41 | 9.2 | 83, 98 | 60, 89 | 60, 88 | 35, 35 | 5, 153 | 256 | 0 | 12 | 13 |
| 130 | 48 | 1.91, 5.13 | 8.3 | 88, 100 | 59, 90 | 61, 89 | 35, 35 | 4, 195 | 256 | 0 | 11 | 13 |
| 140 freeze | 17 | 5.90, 13.67 | 17.6 | 83, 99 | 57, 90 | 45, 83 | 37, 37 | 5, 155 | 256 | 40 | 67 | 13 |
| 150 | 60 | 4.18, 18.17 | 22.1 | 79, 99 | 60, 90 | 66, 90 | 41, 41 | 5, 186 | 256 | 15 | 20 | 14 |
| 160 | 75 | 2.05, 5.97 | 8.5 | 79, 95 | 59, 91 | 73, 91 | 42, 42 | 5, 187 | 256 | 0 | 17 | 14 |
| 170 growth | 48 | 2.64, 6.94 | 8.9 | 72, 98 | 60, 89 | 57, 73 | 45, 45 | 5, 211 | 268 | 93 | 332 | 14 |
| 180 | 47 | 4.12, 9.88 | 13.2 | 79, 98 | 67, 90 | 55, 74 | 38, 38 | 6, 144 | 274 | 155 | 557 | 14 |
| 190 | 68 | 2.77, 8.17 | 19.8 | 82, 99 | 68, 90 | 63, 82 | 39, 39 | 8, 125 | 277 | 39 | 512 | 14 |
| 200 | 62 | 2.09, 6.14 | 8.7 | 81, 99 | 65, 88 | 62, 91 | 45, 45 | 6, 85 | 277 | 50 | 305 | 14 |
| 210 | 50 | 2.95, 7.33 | 9.7 | 71, 98 | 60, 88 | 56, 92 | 54, 54 | 5, 101 | 278 | 79 | 129 | 14 |
| 220 | 66 | 2.27, 7.54 | 11.8 | 63, 89 | 58, 87 | 63, 93 | 53, 53 | 5, 71 | 278 | 10 | 14 | 14 |
| 230 | 69 | 1.05, 2.37 | 3.1 | 71, 96 | 52, 85 | 59, 91 | 52, 52 | 4, 63 | 278 | 0 | 2 | 15 |
| 240 |  | 2.36, 8.31 | 9.4 | 79, 97 | 54, 87 | 21, 72 | 48, 48 | 4, 207 | 278 | 0 | 0 | 15 |
| 250 |  | 1.31, 2.52 | 2.5 | 66, 96 | 42, 85 | 6, 35 | 36, 36 | 3, 68 | 278 | 0 | 0 | 15 |

- The slowest 1%, 275 backups, ended after: freeze 267, growth 8
- 206 were of busy clients, and 32 came from one machine, which was 75% busy
- Busiest stores (and their time for fixed work, against the median): 80% (1.33), 77% (0.95), 73% (1.01), 72% (0.98). A GB: 7.87 CPU s, of which daemons 3.15; 54.3 connections. At most 9444 sockets and a daemon of 521 MB; at least 7.5 GB free
- Busiest clients (and their time for fixed work, against the median): 75% (1.12), 65% (0.90), 65% (1.06), 63% (1.08). A GB: 3.86 CPU s, of which daemons 0.00; 20.0 connections. At most 839 sockets and a daemon of 0 MB; at least 19.7 GB free
- Busiest coordinator (and their time for fixed work, against the median): 41% (1.08). A GB: 0.24 CPU s, of which daemons 0.04; 1.2 connections. At most 3677 sockets and a daemon of 98 MB; at least 32.5 GB free
- Busiest arms (and their nodes' slots, of 12.8 on average): 84% (13), 84% (13), 82% (13), 82% (13)

## 240 nodes, twelve to a machine

0f39d1ef with the shared reads of pointer blocks, on 20 stores of 8 cores. I stopped waiting for it to settle after 90 s. The clients' generator fell behind on one machine.

```text
240 nodes with 240 disks, 12000 clients, 31 machines: 59 MB/s a disk, seed 24003
MB/s a disk: mean 52.0; each 10 s 50 58 52 47 63 56 59 58 43 58 65 42 23 27 12 19 33 33 44 55 81 87 90 95
stalls: median 2.1 s, 99% 20.6; longest 3.7 4.8 5.3 8.0 10.6 16.1 8.7 6.1 8.3 12.9 9.6 7.6 14.6 23.7 31.7 43.0 41.9 30.1 30.9 21.6 11.7 5.9 6.9 6.7 2.8
arms busy: mean 51%, busiest 69%, longest queue 0.1 s; busiest % each 10 s 45 63 69 61 74 68 76 71 69 74 79 94 85 93 89 100 99 97 98 93 93 92 84 80
a GB: 11.5 arm s, 1229 seeks; 0.8 arm s more in the 101 s after. Arm s/seeks/MB:
  read container 1.0/78/60, log 0.4/41/8, checkpoint 0.6/54/24, other 0.2/21/0
  write journal 7.1/841/56, container 0.6/43/37, log 0.2/23/8, checkpoint 0.2/17/16, draft 0.5/32/44, folder 0.1/7/0
  commit journal 0.1/11/0, draft 0.1/11/1, folder 0.3/34/2
27142 backups read 3128.7 GB: 6.5% new, 3.0% sent
generator: the worst client waited 52% for its data, and woke 3.93 s late
full: 50% to 68%, 75% at most; at the end degraded, 22 slots moving, 0 planned
MISS  bytes done by 250 s: 91.2% of the offer (at least 98%)
MISS  worst 10 s: 11.4% of the offer, from 146 s (at least 70%)
MISS  longest stall: 43.0 s (at most 5)
MISS  terms ended: 632, and 352 for growth (at most 52, for 48 bad slots)
MISS  afterwards: 0 failed or wrong, not settled (none, 180 s)
pass  restored and compared: 527 GB (all)
```

## The full size, a second time

The same program, on stores of 6 cores. The tokens' supernode was still replaying its log for the first 15 s. I began `gc` by hand, on time. The disks were made free at about 280 s, so the time to settle
is not known. The clients' generator fell behind.

```text
84 nodes with 1008 disks, 50000 clients, 143 machines: 59 MB/s a disk, seed 8402
MB/s a disk: mean 38.0; each 10 s 5 10 31 33 42 53 46 40 24 29 52 43 40 52 34 45 49 44 30 54 39 49 33 37
stalls: median 4.0 s, 99% 28.7; longest 0.0 15.3 18.1 19.3 29.0 33.7 43.0 36.6 29.6 43.7 41.2 50.6 66.2 65.3 86.0 74.5 91.7 116.3 75.5 128.7 101.0 72.1 115.1 66.9 136.4
arms busy: mean 37%, busiest 83%, longest queue 0.2 s; busiest % each 10 s 97 49 100 100 100 100 83 82 100 100 100 100 100 100 100 100 100 100 100 87 90 96 98 100
a GB: 11.4 arm s, 1253 seeks; 1.3 arm s more in the 42 s after. Arm s/seeks/MB:
  read container 0.5/26/48, log 0.6/61/10, checkpoint 0.4/41/14, draft 0.1/9/1, other 0.1/19/0
  write journal 8.1/961/58, container 0.6/42/36, log 0.2/21/7, checkpoint 0.1/9/8, draft 0.2/12/16, folder 0.1/7/0
  commit journal 0.1/14/1, folder 0.1/14/1
102028 backups read 9600.8 GB: 6.5% new, 3.0% sent
generator: the worst client waited 71% for its data, and woke 63.58 s late
full: 50% to 69%, 73% at most; at the end degraded, 92 slots moving, 0 planned
MISS  bytes done by 250 s: 65.0% of the offer (at least 98%)
MISS  worst 10 s: 0.7% of the offer, from 4 s (at least 70%)
MISS  longest stall: 206.2 s (at most 5)
MISS  terms ended: 906, and 1494 for growth (at most 643, for 585 bad slots)
MISS  afterwards: 0 failed or wrong, not settled (none, 180 s)
pass  restored and compared: 2209 GB (all)
```

| The night and its limits | s | Counted from |
| --- | --: | --: |
| It took, to the last acknowledgement | 274 | 9601 GB |
| The clients' pace | 240 | 59 MB/s for each of 1008 disks |
| Arms, for the work that they did | 114 | 115012 arm s, with repair and collection |
| Arms, for the bytes alone | 2.5 | 285 GB sent, written once as 12 for 9, with no seek |
| Cores of the stores | 133 | 67015 CPU s on 504 cores |
| Cores of the clients | 135 | 47402 CPU s on 352 cores |
| Cores of the coordinator | 80 | 479 CPU s on 6 cores |

| Finished after, s | Count | Half | 90% | Last |
| --- | --: | --: | --: | --: |
| Forming: machines | 143 | 6.7 | 8.9 | 9.3 |
| Tokens: machines | 44 | 129.8 | 136.2 | 143.3 |
| Earlier versions: machines | 44 | 257.8 | 268.7 | 289.2 |
| Restart on hard disks: machines | 1 | 55.8 | 55.8 | 55.8 |
| Restoring all: machines | 44 | 207.4 | 222.4 | 247.9 |
| The night: machines | 44 | 271.9 | 273.4 | 274.4 |
| The night: busy clients | 2016 | 250.8 | 260.6 | 274.4 |
| After the kill: supernodes | 142 | 50.2 | never | never |
| After the freeze: supernodes | 154 | 55.2 | 114.0 | never |
| After the growth: supernodes | 908 | 84.0 | 101.2 | never |

| Requests, s | Count | Typical | Slowest 1% | Worst |
| --- | --: | --: | --: | --: |
| A backup's longest stall | 102028 | 4.024 | 28.699 | 206.169 |
| From its last byte to the acknowledgement | 102028 | 3.988 | 28.130 | 206.169 |
| From when it was due to the acknowledgement | 102028 | 5.788 | 126.049 | 253.810 |
| An arm's queue | 254688 | 0.000 | 0.028 | 0.182 |
| A round trip between machines | 34463 | 0.004 | 0.109 | 0.818 |
| The grid's status | 151 | 1.195 | 3.745 | 3.863 |
| A query at a gateway (mean 0.078) | 498638 | ≤ 0.02 | ≤ 2 | ≤ 10 |
| A write at a gateway (mean 0.587) | 373707 | ≤ 0.5 | ≤ 5 | ≤ 30 |
| A read at a gateway (mean 0.083) | 439698 | ≤ 0.05 | ≤ 1 | ≤ 30 |
| A root at a gateway (mean 1.540) | 198515 | ≤ 2 | ≤ 10 | ≤ 30 |

| Cores' time | Computing | In the kernel: sockets, pipes, files | Tunnels | Stolen | Idle | The busiest machine |
| --- | --: | --: | --: | --: | --: | --: |
| Earlier versions: stores | 8% | 7% | 17% | 14% | 55% | 74% |
| Earlier versions: clients | 18% | 10% | 5% | 9% | 57% | 68% |
| Earlier versions: coordinator | 7% | 2% | 7% | 5% | 79% | 21% |
| The night: stores | 13% | 7% | 16% | 12% | 51% | 84% |
| The night: clients | 16% | 16% | 8% | 9% | 51% | 90% |
| The night: coordinator | 9% | 3% | 7% | 9% | 71% | 29% |
| Restoring all: stores | 12% | 9% | 17% | 15% | 47% | 76% |
| Restoring all: clients | 16% | 11% | 9% | 11% | 53% | 82% |
| Restoring all: coordinator | 11% | 2% | 5% | 3% | 78% | 22% |

| A busy client's waiting | Share |
| --- | --: |
| `put` took no data | 18% |
| For the acknowledgement | 70% |
| For the generator | 3% |
| For the next byte to be due, or a process to start | 8% |

| From second | MB/s a disk | Commit: typical, 1% | Stall | Arms %: mean, most | Stores % | Clients % | Coordinator % | Round trip, ms | Supernodes | Terms ended | Moving | Epoch |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 0 | 5 | nan, nan | nan | 7, 97 | 23, 58 | 28, 73 | 14, 14 | 3, 35 | 1024 | 12 | 0 | 1 |
| 10 | 10 | 0.63, 1.18 | 15.3 | 10, 49 | 28, 83 | 32, 74 | 26, 26 | 3, 34 | 1024 | 0 | 0 | 1 |
| 20 collection | 31 | 3.35, 7.78 | 18.1 | 39, 100 | 53, 98 | 57, 94 | 48, 48 | 4, 64 | 1024 | 49 | 0 | 2 |
| 30 | 33 | 7.56, 17.90 | 19.3 | 36, 100 | 48, 100 | 49, 91 | 19, 19 | 3, 40 | 1024 | 11 | 10 | 2 |
| 40 starving | 42 | 5.90, 24.83 | 29.0 | 39, 100 | 52, 99 | 56, 94 | 19, 19 | 4, 59 | 1024 | 292 | 300 | 2 |
| 50 | 53 | 2.37, 21.86 | 33.7 | 43, 100 | 54, 100 | 65, 97 | 14, 14 | 4, 86 | 1024 | 13 | 145 | 2 |
| 60 | 46 | 3.54, 29.89 | 43.0 | 43, 83 | 53, 99 | 63, 97 | 15, 15 | 4, 79 | 1024 | 38 | 153 | 2 |
| 70 | 40 | 4.45, 14.75 | 36.6 | 44, 82 | 58, 99 | 61, 96 | 17, 17 | 6, 209 | 1024 | 0 | 146 | 2 |
| 80 kill | 24 | 6.21, 16.41 | 29.6 | 40, 100 | 56, 99 | 52, 96 | 29, 29 | 5, 125 | 1024 | 142 | 284 | 3 |
| 90 | 29 | 7.38, 24.90 | 43.7 | 43, 100 | 54, 97 | 54, 95 | 30, 30 | 4, 84 | 1024 | 103 | 254 | 3 |
| 100 | 52 | 4.31, 27.10 | 41.2 | 47, 100 | 55, 98 | 63, 96 | 31, 31 | 4, 95 | 1024 | 0 | 167 | 3 |
| 110 | 43 | 4.04, 19.71 | 50.6 | 46, 100 | 60, 98 | 58, 95 | 34, 34 | 6, 147 | 1024 | 0 | 153 | 3 |
| 120 | 40 | 4.41, 18.36 | 66.2 | 44, 100 | 53, 98 | 58, 95 | 23, 23 | 4, 240 | 1024 | 0 | 80 | 3 |
| 130 | 52 | 3.18, 25.92 | 65.3 | 46, 100 | 52, 98 | 64, 96 | 21, 21 | 4, 102 | 1024 | 0 | 29 | 3 |
| 140 freeze | 34 | 4.65, 24.03 | 86.0 | 40, 100 | 53, 99 | 55, 95 | 21, 21 | 5, 147 | 1024 | 154 | 253 | 3 |
| 150 | 45 | 3.39, 32.78 | 74.5 | 43, 100 | 53, 99 | 60, 95 | 25, 25 | 4, 119 | 1024 | 0 | 194 | 3 |
| 160 | 49 | 2.74, 35.64 | 91.7 | 48, 100 | 53, 99 | 61, 95 | 33, 33 | 4, 87 | 1024 | 0 | 165 | 3 |
| 170 growth | 44 | 3.15, 37.96 | 116.3 | 45, 100 | 57, 99 | 59, 95 | 43, 43 | 6, 134 | 1024 | 64 | 348 | 3 |
| 180 | 30 | 4.82, 29.29 | 75.5 | 47, 100 | 55, 88 | 51, 94 | 47, 47 | 6, 126 | 1024 | 140 | 334 | 3 |
| 190 | 54 | 3.35, 56.21 | 128.7 | 50, 87 | 54, 85 | 59, 97 | 42, 42 | 5, 110 | 1024 | 136 | 326 | 3 |
| 200 | 39 | 4.26, 25.36 | 101.0 | 47, 90 | 49, 83 | 50, 94 | 45, 45 | 4, 107 | 1024 | 134 | 248 | 3 |
| 210 | 49 | 3.34, 19.81 | 72.1 | 49, 96 | 50, 83 | 54, 96 | 44, 44 | 4, 150 | 1024 | 142 | 204 | 3 |
| 220 | 33 | 4.14, 15.69 | 115.1 | 45, 98 | 48, 84 | 42, 95 | 34, 34 | 4, 194 | 1024 | 126 | 163 | 3 |
| 230 | 37 | 2.60, 14.60 | 66.9 | 44, 100 | 50, 84 | 40, 95 | 29, 29 | 4, 99 | 1024 | 142 | 179 | 4 |
| 240 |  | 4.72, 23.65 | 136.4 | 45, 100 | 49, 84 | 37, 95 | 27, 27 | 3, 72 | 1024 | 179 | 210 | 4 |
| 250 |  | 5.18, 70.67 | 77.9 | 23, 100 | 29, 82 | 9, 94 | 28, 28 | 2, 44 | 1024 | 172 | 181 | 4 |
| 260 |  | 3.31, 121.69 | 206.2 | 15, 100 | 20, 77 | 4, 86 | 24, 24 | 2, 57 | 1024 | 238 | 36 | 4 |
| 270 |  | 35.20, 128.42 | 128.4 | 15, 100 | 25, 60 | 5, 82 | 22, 22 | 2, 105 | 1026 | 85 | 2 | 4 |

- The slowest 1%, 1021 backups, ended after: growth 658, freeze 162, kill 143, starving 58
- 916 were of busy clients, and 104 came from one machine, which was 90% busy
- Busiest stores (and their time for fixed work, against the median): 88% (0.84), 86% (1.06), 86% (1.11), 81% (1.04). A GB: 6.68 CPU s, of which daemons 2.90; 5.8 connections. At most 3540 sockets and a daemon of 1267 MB; at least 8.6 GB free
- Busiest clients (and their time for fixed work, against the median): 90% (1.21), 90% (1.02), 85% (0.99), 75% (0.94). A GB: 4.95 CPU s, of which daemons 0.00; 30.8 connections. At most 1368 sockets and a daemon of 0 MB; at least 19.7 GB free
- Busiest coordinator (and their time for fixed work, against the median): 29% (1.12). A GB: 0.05 CPU s, of which daemons 0.02; 0.2 connections. At most 1515 sockets and a daemon of 212 MB; at least 24.6 GB free
- Busiest arms (and their nodes' slots, of 146.3 on average): 83% (146), 68% (145), 65% (145), 63% (145)

## The full size, a third time

34d5703c without the three commits on `put` that came just before it, so with all of [4161](4161-what-only-separate-machines-showed.md). It is the only run at full size that began on a settled grid and
kept the timetable, and **it is by far the worst.** The budget for machines ran out: the disks were made free at 250 s, nothing was restored, and the coordinator's record was saved before the night, so I gave it the
night's times. The clients' generator fell behind.

From the first seconds, with no fault, some arm was 100% busy while the mean was 21 to 25%. Their commits took up to 2 s, where those of the second run's took 0.1 to 0.4. 36 sound disks were called slow, and the first
round of collection never ended. Clients opened 124 connections a GB, where they had opened 31. **The cause is not known.** Since the second run, clients' reads have stopped taking turns with commits, clients leave a late
gateway before there is a verdict, and reads count as a disk's work. I suspect the first. The last did not end the false verdicts, and it lowers the median that disks are judged by. Each needs a run by itself.

```text
84 nodes with 1008 disks, 50000 clients, 141 machines: 59 MB/s a disk, seed 8403
MB/s a disk: mean 14.5; each 10 s 35 14 17 18 16 15 17 18 28 20 19 18 19 21 14 7 8 7 6 4 6 6 7 7
stalls: median 9.0 s, 99% 137.6; longest 0.0 14.1 23.0 33.1 41.6 53.1 44.9 69.7 84.1 92.0 102.1 110.9 120.8 132.1 103.3 146.5 97.9 97.3 81.0 50.4 121.3 113.9 86.4 99.9 101.9
arms busy: mean 33%, busiest 77%, longest queue 0.2 s; busiest % each 10 s 97 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100
a GB: 26.6 arm s, 2982 seeks; 1.1 arm s more in the 10 s after. Arm s/seeks/MB:
  read container 1.9/116/145, log 2.0/217/36, checkpoint 2.2/242/43, other 1.0/120/0
  write journal 17.2/2084/78, container 0.6/45/38, log 0.2/19/7, checkpoint 0.1/9/8, draft 0.6/31/51, folder 0.1/15/0, other 0.1/8/1
  commit journal 0.2/27/2, draft 0.1/9/1, folder 0.2/23/1, other 0.1/8/2
66090 backups read 3748.1 GB: 7.3% new, 3.5% sent
generator: the worst client waited 18% for its data, and woke 9.88 s late
full: 50% to 58%, 65% at most; at the end degraded, 166 slots moving, 817 planned
MISS  bytes done by 250 s: 22.4% of the offer (at least 98%)
MISS  worst 10 s: 7.1% of the offer, from 193 s (at least 70%)
MISS  longest stall: 251.4 s (at most 5)
MISS  terms ended: 891, and 951 for growth (at most 642, for 584 bad slots)
MISS  afterwards: 0 failed or wrong, not settled (none, 180 s)
MISS  restored and compared: 0 GB (all)
```

| The night and its limits | s | Counted from |
| --- | --: | --: |
| It took, to the last acknowledgement | 283 | 3748 GB |
| The clients' pace | 240 | 59 MB/s for each of 1008 disks |
| Arms, for the work that they did | 111 | 111768 arm s, with repair and collection |
| Arms, for the bytes alone | 1.1 | 130 GB sent, written once as 12 for 9, with no seek |
| Cores of the stores | 133 | 67007 CPU s on 504 cores |
| Cores of the clients | 133 | 44776 CPU s on 336 cores |
| Cores of the coordinator | 103 | 413 CPU s on 4 cores |

| Finished after, s | Count | Half | 90% | Last |
| --- | --: | --: | --: | --: |
| Forming: machines | 141 | 8.6 | 11.5 | 12.3 |
| Tokens: machines | 42 | 133.6 | 144.4 | 147.2 |
| Earlier versions: machines | 42 | 287.1 | 303.2 | 327.5 |
| Restart on hard disks: machines | 1 | 29.5 | 29.5 | 29.5 |
| The night: machines | 42 | 267.6 | 276.8 | 283.3 |
| The night: busy clients | 1569 | 253.1 | 258.8 | 283.3 |
| After the kill: supernodes | 139 | 42.2 | 54.2 | 96.8 |
| After the freeze: supernodes | 143 | 48.8 | 67.1 | never |
| After the growth: supernodes | 911 | 53.5 | never | never |

| Requests, s | Count | Typical | Slowest 1% | Worst |
| --- | --: | --: | --: | --: |
| A backup's longest stall | 66090 | 8.977 | 137.561 | 251.418 |
| From its last byte to the acknowledgement | 66090 | 8.593 | 100.286 | 247.867 |
| From when it was due to the acknowledgement | 66090 | 11.224 | 235.269 | 261.524 |
| An arm's queue | 254688 | 0.000 | 0.122 | 0.238 |
| A round trip between machines | 33981 | 0.004 | 0.136 | 0.806 |
| The grid's status | 134 | 1.208 | 4.297 | 4.823 |
| A query at a gateway (mean 0.356) | 527224 | ≤ 0.02 | ≤ 5 | ≤ 30 |
| A write at a gateway (mean 0.873) | 227809 | ≤ 0.2 | ≤ 30 | over 30 |
| A read at a gateway (mean 0.069) | 455170 | ≤ 0.05 | ≤ 1 | ≤ 30 |
| A root at a gateway (mean 3.163) | 112928 | ≤ 5 | ≤ 30 | over 30 |

| Cores' time | Computing | In the kernel: sockets, pipes, files | Tunnels | Stolen | Idle | The busiest machine |
| --- | --: | --: | --: | --: | --: | --: |
| Earlier versions: stores | 7% | 6% | 16% | 17% | 54% | 80% |
| Earlier versions: clients | 17% | 10% | 5% | 10% | 58% | 66% |
| Earlier versions: coordinator | 10% | 4% | 10% | 22% | 54% | 46% |
| The night: stores | 10% | 7% | 16% | 15% | 52% | 81% |
| The night: clients | 14% | 11% | 9% | 14% | 52% | 89% |
| The night: coordinator | 15% | 4% | 9% | 8% | 64% | 36% |

| A busy client's waiting | Share |
| --- | --: |
| `put` took no data | 27% |
| For the acknowledgement | 69% |
| For the generator | 1% |
| For the next byte to be due, or a process to start | 3% |

| From second | MB/s a disk | Commit: typical, 1% | Stall | Arms %: mean, most | Stores % | Clients % | Coordinator % | Round trip, ms | Supernodes | Terms ended | Moving | Epoch |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 0 | 35 | nan, nan | nan | 24, 97 | 39, 78 | 53, 95 | 29, 29 | 4, 58 | 1024 | 36 | 38 | 1 |
| 10 | 14 | 7.82, 13.03 | 14.1 | 21, 100 | 34, 76 | 38, 91 | 25, 25 | 3, 49 | 1024 | 37 | 18 | 1 |
| 20 collection | 17 | 7.75, 20.03 | 23.0 | 25, 100 | 40, 81 | 41, 91 | 27, 27 | 3, 46 | 1024 | 12 | 12 | 2 |
| 30 | 18 | 8.45, 27.02 | 33.1 | 24, 100 | 41, 75 | 43, 90 | 32, 32 | 3, 50 | 1024 | 13 | 1 | 2 |
| 40 starving | 16 | 8.89, 36.63 | 41.6 | 39, 100 | 56, 85 | 44, 90 | 50, 50 | 6, 159 | 1024 | 283 | 403 | 2 |
| 50 | 15 | 9.68, 44.61 | 53.1 | 37, 100 | 52, 87 | 45, 95 | 36, 36 | 5, 214 | 1024 | 14 | 159 | 2 |
| 60 | 17 | 6.43, 23.75 | 44.9 | 37, 100 | 46, 83 | 48, 94 | 25, 25 | 3, 145 | 1024 | 13 | 174 | 2 |
| 70 | 18 | 5.50, 28.02 | 69.7 | 44, 100 | 54, 84 | 51, 96 | 25, 25 | 6, 140 | 1024 | 49 | 151 | 2 |
| 80 kill | 28 | 6.40, 80.54 | 84.1 | 43, 100 | 53, 86 | 56, 94 | 27, 27 | 5, 196 | 1024 | 152 | 235 | 2 |
| 90 | 20 | 6.38, 84.64 | 92.0 | 40, 100 | 47, 85 | 51, 95 | 22, 22 | 4, 137 | 1024 | 13 | 169 | 2 |
| 100 | 19 | 6.76, 29.48 | 102.1 | 44, 100 | 54, 84 | 50, 94 | 21, 21 | 6, 215 | 1024 | 13 | 288 | 2 |
| 110 | 18 | 6.98, 34.60 | 110.9 | 45, 100 | 54, 85 | 49, 96 | 29, 29 | 5, 290 | 1024 | 12 | 163 | 2 |
| 120 | 19 | 6.73, 45.79 | 120.8 | 42, 100 | 45, 84 | 47, 94 | 34, 34 | 3, 194 | 1024 | 12 | 37 | 2 |
| 130 | 21 | 7.04, 62.21 | 132.1 | 42, 100 | 44, 85 | 48, 92 | 33, 33 | 3, 132 | 1024 | 13 | 17 | 2 |
| 140 freeze | 14 | 6.10, 64.30 | 103.3 | 40, 100 | 48, 86 | 47, 92 | 33, 33 | 3, 99 | 1024 | 181 | 157 | 2 |
| 150 | 7 | 8.52, 68.10 | 146.5 | 35, 100 | 43, 83 | 46, 91 | 34, 34 | 3, 99 | 1024 | 13 | 163 | 2 |
| 160 | 8 | 8.70, 35.73 | 97.9 | 39, 100 | 47, 85 | 54, 94 | 32, 32 | 3, 149 | 1024 | 13 | 154 | 2 |
| 170 growth | 7 | 9.45, 35.59 | 97.3 | 41, 100 | 56, 86 | 55, 94 | 50, 50 | 6, 154 | 1024 | 91 | 264 | 2 |
| 180 | 6 | 11.99, 42.50 | 81.0 | 38, 100 | 53, 88 | 54, 93 | 46, 46 | 5, 165 | 1024 | 97 | 206 | 2 |
| 190 | 4 | 12.69, 31.45 | 50.4 | 37, 100 | 53, 83 | 57, 93 | 56, 56 | 6, 88 | 1024 | 124 | 210 | 2 |
| 200 | 6 | 14.21, 36.96 | 121.3 | 37, 100 | 51, 79 | 62, 94 | 56, 56 | 6, 102 | 1024 | 112 | 165 | 2 |
| 210 | 6 | 14.20, 56.82 | 113.9 | 39, 100 | 50, 82 | 59, 91 | 46, 46 | 5, 87 | 1024 | 108 | 168 | 2 |
| 220 | 7 | 12.12, 48.10 | 86.4 | 37, 100 | 51, 84 | 57, 92 | 42, 42 | 5, 85 | 1024 | 139 | 223 | 2 |
| 230 | 7 | 9.38, 53.04 | 99.9 | 36, 100 | 51, 84 | 55, 90 | 39, 39 | 5, 113 | 1024 | 149 | 200 | 2 |
| 240 |  | 10.04, 60.46 | 101.9 | 34, 100 | 47, 82 | 51, 89 | 37, 37 | 5, 68 | 1024 | 143 | 166 | 2 |

- The slowest 1%, 661 backups, ended after: growth 659, freeze 2
- 106 were of busy clients, and 24 came from one machine, which was 48% busy
- Busiest stores (and their time for fixed work, against the median): 82% (1.19), 72% (1.24), 70% (1.08), 67% (1.04). A GB: 16.65 CPU s, of which daemons 6.06; 28.2 connections. At most 5556 sockets and a daemon of 1444 MB; at least 10.0 GB free
- Busiest clients (and their time for fixed work, against the median): 92% (0.95), 77% (0.98), 73% (0.88), 69% (1.00). A GB: 11.59 CPU s, of which daemons 0.00; 124.4 connections. At most 1489 sockets and a daemon of 0 MB; at least 18.2 GB free
- Busiest coordinator (and their time for fixed work, against the median): 35% (1.07). A GB: 0.10 CPU s, of which daemons 0.04; 0.4 connections. At most 1493 sockets and a daemon of 225 MB; at least 16.2 GB free
- Busiest arms (and their nodes' slots, of 146.3 on average): 77% (146), 71% (147), 69% (148), 66% (147)
