# 4160. The night on separate machines

**The question.** Does a disk of a large grid bear what one of 48 does, and what breaks first? One machine of 32 cores can offer 59 MB/s to 48 disks, and
no more. `scripts/bench/night-apart` runs the same disks, clients, timetable and marks on any set of machines.

| Run | Its question | The smallest cluster that answers it |
|---|---|---|
| 48 nodes, 2,400 clients | What do a network and the small clients change, and how many cores does a disk need? | 50 cores |
| 240 nodes, 12,000 clients | Does the brief's grid bear 59 MB/s a disk through the faults, also beside the fault test's checker? | Five times that |
| 84 nodes of twelve disks, 50,000 clients | Does the full size? | Twenty times that |

**All machines are virtual. Their traffic goes through tunnels on their own cores, and their processors differ by up to a factor of two.** The disks are emulated.

## The clients

A real night is one backup of 33 GB from each client, in 8 hours. Neither that data nor that time can be had, so something must be scaled.

| Option | Verdict |
|---|---|
| Each client backs up once, 283 MB in 240 s | Its earlier versions need 10 GB of memory for each disk. |
| The data of `night`, cut into 50 clients a disk that each back up 34 times | A disk would commit 25 times as many backups as in `night`, which already has thousands of times too many. It measures commits, and not a night. |
| One law of sizes for all clients | The largest would have to read 5 GB/s. |
| **The 96 clients of `night` for each 48 disks, and smaller ones by the same law, which back up once** | Chosen. The small ones take the place of the data that fills the grid in `night`. They bring 5% of the bytes, and 70% more commits. A third are connected at once. |

Steps are separate commands, and only the night itself goes by the clock. A timetable for all steps cut off up to half of the results in [1882](1882-the-last-runs-on-1008-nodes.md).

## What the first runs showed

All are of 4de0bab8, one run each. No backup failed, and no restored byte was wrong.

| | 48 nodes | 240 | 84 of twelve disks |
|---|--:|--:|--:|
| Bytes done, of the offer | 84% | 87% | 54% |
| Arms busy from 10 to 20 s, with no fault: mean, busiest | 40%, 50% | 50%, 70% | 53%, 100% |
| A typical commit then, s | 0.5 | 1.1 | 3.4 |
| Disks that were wrongly called slow | 0 | 0 | 38 |
| The longest round of collection, s | 7 | 28 | 90, and one never ended |
| Reads that only show a disk to work, a second, once disks were full | 39 | 79 | 78 |

1. **Disks fill before the night ends, at every size,** as on one machine. Refused writes are then tried again, and their attestations take over half of each arm ([4131](4131-reads-of-no-bytes.md)).
2. **Clients never left a starved gateway** if they knew it by a host name, and the map by its address. 2 to 4% of commits took 10 to 80 s ([4161](4161-what-only-separate-machines-showed.md)).
3. **At full size, single disks were kept busy by one block each,** and were called slow ([4161](4161-what-only-separate-machines-showed.md)).
4. **A node's budget is for all its disks.** After the restart, twelve disks took over 75 s to verify their newest files at 200 MiB/s, where one took 10. Meanwhile supernodes failed
   roll calls, and every commit walked its tree. The benchmark now gives each disk the budget that it has in `night`.
5. **Growth also splits supernodes** once the grid passes 256 nodes. 263 terms ended in 20 s, and commits took twice as long.

The coordinator was never the limit: it took 0.85 of a core at full size, and 244 MB. Forming took 7 s, and 50,000 tokens 107 s.

## The first table: the full size

**This run has flaws of mine.** The night began by the clock, before the grid had settled from its restart. I raised the budget to 2,400 MiB/s and began `gc` by hand at 64 s, and not at 20 s.
At 250 s the disks were made free, so that the run would end, which flatters the last backups. Some clients woke 7.5 s late, so the benchmark calls the miss an error. The stores had
8 cores each, and so had the 44 machines of the clients.

```text
84 nodes with 1008 disks, 50000 clients, 143 machines: 59 MB/s a disk, seed 8401
MB/s a disk: mean 33.3; each 10 s 44 19 15 13 10 10 22 54 20 35 95 57 77 94 66 65 34 15 14 10 7 15 3 6
arms busy: mean 61%, busiest 93%, longest queue 0.2 s; busiest % each 10 s 97 100 100 100 100 100 100 100 96 100 100 95 100 100 94 97 100 100 100 100 100 100 100 100
a GB: 21.4 arm s, 2456 seeks; 1.3 arm s more in the 11 s after. Arm s/seeks/MB:
  read container 0.9/36/95, log 1.4/163/15, checkpoint 0.7/69/18, draft 0.2/19/3, other 6.7/835/3
  write journal 9.9/1188/62, container 0.6/44/37, log 0.2/21/7, checkpoint 0.1/8/8, draft 0.2/12/14, folder 0.1/8/0
  commit journal 0.1/16/2, draft 0.1/9/1, folder 0.1/13/1
91121 backups read 8130.0 GB: 6.7% new, 5.5% sent
generator: the worst client waited 19% for its data, and woke 7.52 s late
full: 49% to 69%, 76% at most; at the end degraded, 1343 slots moving, 65 planned
MISS  bytes done by 250 s: 53.5% of the offer (at least 98%)
MISS  worst 10 s: 5.0% of the offer, from 218 s (at least 70%)
MISS  longest stall: 124.0 s (at most 5)
MISS  terms ended: 954, and 1180 for growth (at most 641, for 583 bad slots)
MISS  afterwards: 0 failed or wrong, not settled (none, 180 s)
pass  restored and compared: 2211 GB (all)
```

| The night and its limits | s | Counted from |
| --- | --: | --: |
| It took, to the last acknowledgement | 270 | 8130 GB |
| The clients' pace | 240 | 59 MB/s for each of 1008 disks |
| Arms, for the work that they did | 217 | 219185 arm s, with repair and collection |
| Arms, for the bytes alone | 4.0 | 450 GB sent, written once as 12 for 9, with no seek |
| Cores of the stores | 96 | 64283 CPU s on 672 cores |
| Cores of the clients | 115 | 40539 CPU s on 352 cores |
| Cores of the coordinator | 42 | 333 CPU s on 8 cores |

| Finished after, s | Count | Half | 90% | Last |
| --- | --: | --: | --: | --: |
| Forming: machines | 143 | 5.2 | 6.5 | 6.9 |
| Tokens: machines | 44 | 90.5 | 105.4 | 107.4 |
| Earlier versions: machines | 44 | 138.1 | 147.7 | 164.7 |
| Restoring all: machines | 44 | 131.5 | 138.2 | 164.5 |
| The night: machines | 44 | 266.1 | 266.8 | 269.7 |
| The night: busy clients | 2016 | 258.1 | 265.0 | 267.5 |
| After the kill: supernodes | 149 | 52.2 | 61.0 | 145.5 |
| After the freeze: supernodes | 155 | 66.3 | never | never |
| After the growth: supernodes | 983 | never | never | never |

| Requests, s | Count | Typical | Slowest 1% | Worst |
| --- | --: | --: | --: | --: |
| A backup's longest stall | 91121 | 3.561 | 95.771 | 123.962 |
| From its last byte to the acknowledgement | 91121 | 3.548 | 95.771 | 123.962 |
| From when it was due to the acknowledgement | 91121 | 7.744 | 113.478 | 242.188 |
| An arm's queue | 254688 | 0.004 | 0.075 | 0.242 |
| A round trip between machines | 34460 | 0.002 | 0.084 | 0.875 |
| The grid's status | 140 | 1.194 | 3.015 | 3.959 |
| A query at a gateway (mean 0.130) | 759203 | ≤ 0.01 | ≤ 5 | ≤ 10 |
| A write at a gateway (mean 0.452) | 370701 | ≤ 0.2 | ≤ 10 | over 30 |
| A read at a gateway (mean 0.076) | 781667 | ≤ 0.05 | ≤ 1 | ≤ 30 |
| A root at a gateway (mean 1.315) | 166414 | ≤ 0.5 | ≤ 10 | ≤ 30 |

| Cores' time | Computing | In the kernel: sockets, pipes, files | Tunnels | Stolen | Idle | The busiest machine |
| --- | --: | --: | --: | --: | --: | --: |
| Earlier versions: stores | 8% | 9% | 18% | 1% | 63% | 48% |
| Earlier versions: clients | 30% | 14% | 5% | 1% | 50% | 79% |
| Earlier versions: coordinator | 4% | 2% | 6% | 1% | 88% | 12% |
| The night: stores | 9% | 9% | 16% | 1% | 65% | 52% |
| The night: clients | 18% | 14% | 8% | 2% | 57% | 75% |
| The night: coordinator | 8% | 2% | 5% | 0% | 85% | 15% |
| Restoring all: stores | 11% | 11% | 17% | 2% | 59% | 80% |
| Restoring all: clients | 24% | 14% | 11% | 2% | 50% | 80% |
| Restoring all: coordinator | 7% | 1% | 4% | 0% | 88% | 12% |

| A busy client's waiting | Share |
| --- | --: |
| `put` took no data | 14% |
| For the acknowledgement | 73% |
| For the generator | 3% |
| For the next byte to be due, or a process to start | 10% |

| From second | MB/s a disk | Commit: typical, 1% | Stall | Arms %: mean, most | Stores % | Clients % | Coordinator % | Round trip, ms | Supernodes | Terms ended | Moving | Epoch |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 0 | 44 | 1.90, 3.66 | 4.1 | 50, 97 | 25, 37 | 58, 82 | 11, 11 | 2, 22 | 1024 | 72 | 9634 | 1 |
| 10 | 19 | 3.35, 10.29 | 12.2 | 53, 100 | 26, 35 | 37, 52 | 11, 11 | 2, 8 | 1024 | 13 | 7669 | 1 |
| 20 collection | 15 | 9.27, 18.14 | 21.3 | 49, 100 | 24, 36 | 36, 47 | 11, 11 | 2, 10 | 1024 | 11 | 5879 | 1 |
| 30 | 13 | 8.96, 25.71 | 29.0 | 51, 100 | 24, 34 | 34, 49 | 11, 11 | 2, 10 | 1024 | 13 | 3571 | 1 |
| 40 starving | 10 | 11.33, 33.94 | 40.6 | 51, 100 | 29, 42 | 32, 45 | 14, 14 | 2, 16 | 1024 | 301 | 573 | 1 |
| 50 | 10 | 13.39, 43.55 | 52.8 | 53, 100 | 27, 36 | 36, 56 | 12, 12 | 2, 10 | 1024 | 14 | 331 | 1 |
| 60 | 22 | 5.89, 49.24 | 58.9 | 59, 100 | 32, 51 | 49, 89 | 12, 12 | 2, 32 | 1024 | 13 | 299 | 2 |
| 70 | 54 | 3.89, 49.78 | 68.0 | 65, 100 | 41, 54 | 59, 83 | 14, 14 | 3, 76 | 1024 | 13 | 314 | 2 |
| 80 kill | 20 | 6.18, 27.24 | 75.6 | 62, 96 | 41, 57 | 43, 76 | 14, 14 | 4, 121 | 1024 | 188 | 489 | 2 |
| 90 | 35 | 6.86, 32.65 | 80.4 | 64, 100 | 35, 54 | 47, 96 | 13, 13 | 2, 299 | 1024 | 0 | 368 | 2 |
| 100 | 95 | 1.30, 20.27 | 51.8 | 73, 100 | 42, 58 | 80, 93 | 13, 13 | 3, 82 | 1024 | 13 | 182 | 2 |
| 110 | 57 | 2.78, 26.44 | 54.1 | 65, 95 | 40, 55 | 57, 93 | 12, 12 | 4, 105 | 1024 | 39 | 153 | 2 |
| 120 | 77 | 1.86, 9.74 | 16.9 | 71, 100 | 43, 60 | 68, 95 | 14, 14 | 4, 243 | 1024 | 26 | 138 | 2 |
| 130 | 94 | 1.42, 6.32 | 13.6 | 77, 100 | 45, 59 | 77, 96 | 14, 14 | 4, 131 | 1024 | 26 | 18 | 2 |
| 140 freeze | 66 | 1.88, 10.29 | 16.1 | 66, 94 | 39, 65 | 62, 96 | 14, 14 | 3, 181 | 1024 | 157 | 161 | 2 |
| 150 | 65 | 1.83, 10.97 | 16.9 | 73, 97 | 40, 74 | 61, 95 | 14, 14 | 3, 129 | 1024 | 42 | 211 | 3 |
| 160 | 34 | 0.70, 7.31 | 15.0 | 85, 100 | 35, 73 | 44, 96 | 12, 12 | 2, 79 | 1024 | 11 | 194 | 3 |
| 170 growth | 15 | 3.01, 19.11 | 25.3 | 70, 100 | 38, 85 | 35, 92 | 13, 13 | 3, 213 | 1028 | 87 | 433 | 3 |
| 180 | 14 | 2.49, 30.29 | 37.3 | 76, 100 | 40, 81 | 34, 93 | 17, 17 | 3, 145 | 1028 | 163 | 820 | 3 |
| 190 | 10 | 3.94, 40.26 | 52.5 | 80, 100 | 39, 75 | 31, 87 | 17, 17 | 3, 70 | 1028 | 196 | 1009 | 3 |
| 200 | 7 | 7.02, 50.96 | 55.9 | 83, 100 | 38, 74 | 30, 90 | 21, 21 | 3, 122 | 1028 | 201 | 1169 | 3 |
| 210 | 15 | 4.08, 54.41 | 60.4 | 82, 100 | 37, 73 | 32, 90 | 21, 21 | 2, 50 | 1028 | 172 | 1294 | 3 |
| 220 | 3 | 7.45, 63.02 | 73.4 | 79, 100 | 34, 85 | 25, 87 | 21, 21 | 2, 178 | 1029 | 122 | 1283 | 3 |
| 230 | 6 | 10.48, 74.20 | 83.7 | 82, 100 | 36, 86 | 25, 86 | 21, 21 | 2, 116 | 1032 | 150 | 1472 | 3 |
| 240 |  | 11.32, 83.22 | 93.6 | 82, 100 | 33, 85 | 22, 83 | 20, 20 | 2, 98 | 1042 | 69 | 1409 | 3 |

- The slowest 1%, 912 backups, ended after: growth 912
- 703 were of busy clients, and 29 came from one machine, which was 44% busy
- Busiest stores (and their time for fixed work, against the median): 50% (0.67), 47% (1.10), 44% (1.06), 43% (1.16). A GB: 7.07 CPU s, of which daemons 3.41; 7.5 connections. At most 3034 sockets and a daemon of 1219 MB; at least 16.5 GB free
- Busiest clients (and their time for fixed work, against the median): 75% (0.81), 63% (0.93), 62% (1.53), 55% (1.29). A GB: 4.79 CPU s, of which daemons 0.00; 26.8 connections. At most 1426 sockets and a daemon of 0 MB; at least 19.7 GB free
- Busiest coordinator (and their time for fixed work, against the median): 14% (1.20). A GB: 0.04 CPU s, of which daemons 0.02; 0.2 connections. At most 1502 sockets and a daemon of 244 MB; at least 33.0 GB free
- Busiest arms (and their nodes' slots, of 146.3 on average): 93% (149), 89% (146), 88% (145), 88% (147)

**Why the last were last.** No machine was: 90% of them finished within 3 s of the last. Machines mostly waited, and the clients did so for acknowledgements. Until 60 s those waited for walks of trees, behind a few
disks that were 100% busy. From 160 s they waited for room. In between the grid bore 57 to 95 MB/s a disk, with two starved nodes and a dead one.

## The same for 240 nodes

Forty stores of 4 cores ran six nodes each. The busiest were 81% busy, with 11% stolen, which is more than the 60% that was meant.

```text
240 nodes with 240 disks, 12000 clients, 51 machines: 59 MB/s a disk, seed 24001
MB/s a disk: mean 52.8; each 10 s 54 57 58 57 55 61 55 60 59 57 61 59 59 60 61 61 62 57 53 53 32 38 20 18
arms busy: mean 62%, busiest 78%, longest queue 0.2 s; busiest % each 10 s 67 70 87 90 68 85 84 91 90 94 89 92 97 88 91 80 73 84 93 92 93 93 92 89
a GB: 13.7 arm s, 1525 seeks; 1.8 arm s more in the 49 s after. Arm s/seeks/MB:
  read container 1.0/82/45, log 0.3/37/7, checkpoint 0.4/34/15, other 2.7/336/1
  write journal 7.2/855/56, container 0.6/42/36, log 0.2/21/8, checkpoint 0.2/11/10, draft 0.5/28/42, folder 0.1/7/0
  commit journal 0.1/12/1, draft 0.2/25/1, folder 0.2/25/1
26175 backups read 3059.8 GB: 6.5% new, 3.5% sent
generator: the worst client waited 31% for its data, and woke 0.10 s late
full: 50% to 66%, 74% at most; at the end healthy, 0 slots moving, 0 planned
MISS  bytes done by 250 s: 87.3% of the offer (at least 98%)
MISS  worst 10 s: 29.7% of the offer, from 230 s (at least 70%)
MISS  longest stall: 73.0 s (at most 5)
MISS  terms ended: 158, and 392 for growth (at most 56, for 51 bad slots)
pass  afterwards: 0 failed or wrong, settled after 36 s (none, 180 s)
pass  restored and compared: 528 GB (all)
```

| The night and its limits | s | Counted from |
| --- | --: | --: |
| It took, to the last acknowledgement | 276 | 3060 GB |
| The clients' pace | 240 | 59 MB/s for each of 240 disks |
| Arms, for the work that they did | 196 | 47041 arm s, with repair and collection |
| Arms, for the bytes alone | 4.0 | 108 GB sent, written once as 12 for 9, with no seek |
| Cores of the stores | 139 | 22191 CPU s on 160 cores |
| Cores of the clients | 145 | 11622 CPU s on 80 cores |
| Cores of the coordinator | 103 | 411 CPU s on 4 cores |

| Finished after, s | Count | Half | 90% | Last |
| --- | --: | --: | --: | --: |
| Forming: machines | 51 | 3.8 | 4.0 | 4.1 |
| Tokens: machines | 10 | 17.0 | 24.2 | 24.8 |
| Earlier versions: machines | 10 | 137.2 | 167.8 | 169.6 |
| Restart on hard disks: machines | 1 | 14.4 | 14.4 | 14.4 |
| Collection: machines | 1 | 145.7 | 145.7 | 145.7 |
| Restoring all: machines | 10 | 101.5 | 118.4 | 120.0 |
| The night: machines | 10 | 268.7 | 275.0 | 275.8 |
| The night: busy clients | 480 | 256.4 | 266.5 | 275.8 |
| After the kill: supernodes | 13 | 57.5 | 76.5 | 80.1 |
| After the freeze: supernodes | 13 | 68.3 | 118.2 | 124.1 |
| After the growth: supernodes | 263 | 102.2 | 106.1 | 112.2 |

| Requests, s | Count | Typical | Slowest 1% | Worst |
| --- | --: | --: | --: | --: |
| A backup's longest stall | 26175 | 1.269 | 36.849 | 73.019 |
| From its last byte to the acknowledgement | 26175 | 1.266 | 36.849 | 73.019 |
| From when it was due to the acknowledgement | 26175 | 1.258 | 43.900 | 125.024 |
| An arm's queue | 60640 | 0.004 | 0.046 | 0.197 |
| A round trip between machines | 12291 | 0.003 | 0.073 | 0.801 |
| The grid's status | 171 | 1.090 | 2.797 | 7.737 |
| A query at a gateway (mean 0.023) | 132977 | ≤ 0.01 | ≤ 0.5 | ≤ 5 |
| A write at a gateway (mean 0.184) | 104305 | ≤ 0.2 | ≤ 2 | ≤ 10 |
| A read at a gateway (mean 0.037) | 78080 | ≤ 0.05 | ≤ 0.5 | ≤ 2 |
| A root at a gateway (mean 0.458) | 50491 | ≤ 0.5 | ≤ 5 | ≤ 10 |

| Cores' time | Computing | In the kernel: sockets, pipes, files | Tunnels | Stolen | Idle | The busiest machine |
| --- | --: | --: | --: | --: | --: | --: |
| Earlier versions: stores | 9% | 7% | 19% | 11% | 54% | 76% |
| Earlier versions: clients | 29% | 14% | 5% | 6% | 47% | 79% |
| Earlier versions: coordinator | 4% | 4% | 9% | 25% | 58% | 42% |
| The night: stores | 11% | 9% | 19% | 11% | 49% | 78% |
| The night: clients | 20% | 20% | 8% | 5% | 47% | 67% |
| The night: coordinator | 6% | 3% | 10% | 17% | 63% | 37% |
| Restoring all: stores | 13% | 9% | 20% | 12% | 46% | 79% |
| Restoring all: clients | 33% | 19% | 12% | 5% | 31% | 87% |
| Restoring all: coordinator | 5% | 5% | 8% | 15% | 68% | 32% |

| A busy client's waiting | Share |
| --- | --: |
| `put` took no data | 5% |
| For the acknowledgement | 35% |
| For the generator | 2% |
| For the next byte to be due, or a process to start | 58% |

| From second | MB/s a disk | Commit: typical, 1% | Stall | Arms %: mean, most | Stores % | Clients % | Coordinator % | Round trip, ms | Supernodes | Terms ended | Moving | Epoch |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 0 | 54 | 1.20, 2.40 | 3.1 | 35, 67 | 40, 83 | 58, 78 | 27, 27 | 3, 39 | 256 | 0 | 0 | 1 |
| 10 | 57 | 1.10, 3.51 | 5.0 | 50, 70 | 43, 88 | 55, 73 | 18, 18 | 3, 110 | 256 | 0 | 0 | 1 |
| 20 collection | 58 | 1.30, 4.26 | 5.3 | 59, 87 | 51, 88 | 57, 75 | 25, 25 | 3, 61 | 256 | 0 | 0 | 3 |
| 30 | 57 | 1.36, 3.93 | 4.9 | 61, 90 | 48, 90 | 57, 76 | 39, 39 | 3, 118 | 256 | 0 | 0 | 4 |
| 40 starving | 55 | 1.95, 7.82 | 11.8 | 53, 68 | 45, 85 | 57, 74 | 42, 42 | 3, 49 | 256 | 25 | 0 | 5 |
| 50 | 61 | 1.20, 2.50 | 10.3 | 64, 85 | 51, 86 | 62, 78 | 44, 44 | 3, 50 | 256 | 0 | 0 | 6 |
| 60 | 55 | 1.30, 3.42 | 4.7 | 73, 84 | 63, 87 | 60, 75 | 43, 43 | 5, 288 | 256 | 0 | 0 | 6 |
| 70 | 60 | 1.95, 7.61 | 35.6 | 79, 91 | 58, 89 | 62, 81 | 38, 38 | 4, 342 | 256 | 0 | 0 | 6 |
| 80 kill | 59 | 1.20, 3.18 | 17.9 | 78, 90 | 58, 86 | 62, 80 | 31, 31 | 4, 70 | 256 | 13 | 22 | 6 |
| 90 | 57 | 1.54, 4.33 | 29.5 | 82, 94 | 60, 90 | 63, 82 | 38, 38 | 4, 133 | 256 | 0 | 13 | 6 |
| 100 | 61 | 1.12, 3.15 | 13.2 | 76, 89 | 52, 85 | 63, 84 | 42, 42 | 4, 154 | 256 | 0 | 13 | 6 |
| 110 | 59 | 1.23, 2.86 | 39.9 | 78, 92 | 54, 85 | 60, 82 | 41, 41 | 3, 99 | 256 | 0 | 13 | 6 |
| 120 | 59 | 1.11, 3.28 | 35.3 | 74, 97 | 49, 86 | 62, 79 | 46, 46 | 3, 54 | 256 | 0 | 13 | 6 |
| 130 | 60 | 0.94, 1.88 | 33.5 | 67, 88 | 47, 82 | 63, 79 | 24, 24 | 3, 31 | 256 | 0 | 6 | 6 |
| 140 freeze | 61 | 1.02, 3.08 | 24.1 | 65, 91 | 49, 83 | 64, 83 | 28, 28 | 3, 44 | 256 | 13 | 15 | 6 |
| 150 | 61 | 0.93, 1.88 | 30.7 | 61, 80 | 48, 82 | 63, 83 | 38, 38 | 3, 38 | 256 | 0 | 14 | 6 |
| 160 | 62 | 0.91, 1.98 | 46.3 | 63, 73 | 48, 76 | 68, 82 | 31, 31 | 3, 36 | 256 | 0 | 13 | 6 |
| 170 growth | 57 | 1.88, 3.85 | 4.9 | 62, 84 | 55, 79 | 66, 77 | 39, 39 | 4, 40 | 272 | 118 | 371 | 6 |
| 180 | 53 | 2.21, 7.21 | 12.7 | 75, 93 | 59, 82 | 65, 83 | 29, 29 | 4, 37 | 274 | 145 | 923 | 6 |
| 190 | 53 | 1.87, 11.95 | 19.6 | 78, 92 | 56, 86 | 64, 82 | 28, 28 | 4, 70 | 276 | 16 | 382 | 6 |
| 200 | 32 | 1.71, 16.05 | 25.5 | 80, 93 | 55, 85 | 51, 74 | 42, 42 | 4, 36 | 276 | 15 | 394 | 6 |
| 210 | 38 | 1.34, 21.16 | 37.1 | 79, 93 | 53, 80 | 50, 69 | 39, 39 | 4, 32 | 277 | 9 | 393 | 6 |
| 220 | 20 | 0.97, 26.20 | 32.5 | 79, 92 | 51, 80 | 36, 51 | 38, 38 | 3, 32 | 277 | 8 | 352 | 6 |
| 230 | 18 | 0.95, 35.54 | 45.7 | 77, 89 | 51, 78 | 36, 54 | 43, 43 | 4, 36 | 277 | 5 | 339 | 6 |
| 240 |  | 11.15, 42.24 | 51.8 | 76, 88 | 53, 84 | 25, 54 | 48, 48 | 4, 41 | 277 | 3 | 333 | 6 |
| 250 |  | 24.59, 58.80 | 73.0 | 61, 80 | 44, 76 | 13, 27 | 48, 48 | 3, 28 | 277 | 19 | 327 | 6 |
| 260 |  | 36.85, 65.35 | 70.0 | 42, 89 | 38, 72 | 6, 11 | 46, 46 | 3, 27 | 277 | 104 | 298 | 6 |
| 270 |  | 23.67, 65.18 | 65.2 | 15, 69 | 19, 49 | 2, 7 | 37, 37 | 3, 16 | 278 | 56 | 10 | 6 |

- The slowest 1%, 262 backups, ended after: growth 260, freeze 1, kill 1
- 182 were of busy clients, and 37 came from one machine, which was 54% busy
- Busiest stores (and their time for fixed work, against the median): 81% (1.37), 76% (1.29), 70% (1.02), 66% (1.29). A GB: 6.51 CPU s, of which daemons 2.72; 44.1 connections. At most 8413 sockets and a daemon of 403 MB; at least 5.9 GB free
- Busiest clients (and their time for fixed work, against the median): 73% (1.15), 70% (1.19), 68% (1.22), 67% (1.21). A GB: 3.70 CPU s, of which daemons 0.00; 20.3 connections. At most 769 sockets and a daemon of 0 MB; at least 20.8 GB free
- Busiest coordinator (and their time for fixed work, against the median): 35% (1.48). A GB: 0.11 CPU s, of which daemons 0.03; 0.5 connections. At most 1907 sockets and a daemon of 89 MB; at least 16.4 GB free
- Busiest arms (and their nodes' slots, of 12.8 on average): 78% (13), 77% (12), 76% (12), 74% (13)
