# 4930. The night on separate machines, after the cures

**The questions.** The simulator says that the night no longer collapses once clients' own blocks spread and lookups are bounded. It has ample CPU and no real network, and it has never shown the
stalls of 22 to 73 s that 240 real nodes had at a freeze ([4162](4162-later-nights-on-separate-machines.md)). The new placement ([5000](5000-one-home-and-one-admission.md)) has not run at scale at all. One machine can offer the load to 48 disks.

| Run | Its question | The smallest cluster that answers it |
|---|---|---|
| 240 nodes, beside the checker | Do they keep their promises and meet the marks, and what stalls at the freeze? | About 300 cores |
| 84 nodes of twelve disks, 50,000 clients | Does the full size bear 59 MB/s a disk, through every fault? | About 1,100 cores, for machines that are under 60% busy |

Each run was made once, on virtual machines with tunnels for a network. **The night no longer collapses, but no run at full size met all its marks,** and the two differ widely.

| Full size | 1870718e, about ([4162](4162-later-nights-on-separate-machines.md)) | First run | Second run |
|---|--:|--:|--:|
| Bytes done, of the offer | 22% | 99.3% | 81.6% |
| Longest stall, s | 251 | 24 | 111 |
| Arm s a GB | 26.6 | 4.7 | 5.3 |
| The stores' time that their hosts took | 15% | 4% | 14% |
| Stores that lost over 2 of their 8 cores | Not counted | 2 | 15 to 18 |

The first run also had more cores than the earlier one: 1,136, for 900.

## What stands in the way

1. **A leader on a machine that is short of cores, but not starved.** Nothing moves its leadership, and a large backup writes to so many supernodes that it meets that leader, often several times in a row. In the first run three such machines had most of the
   late admissions. In the second, four had lost over half of their cores from the start. Arms were 22 to 24% busy in both. To try: hand over the terms that such a node leads, and let it stay a peer.
2. **Repair and growth more than double each machine's packets,** from 60,000 to 150,000 a second, even with fills held to 16 MiB/s a disk ([5753](5753-fills-go-slowly-in-a-crowd.md)). Typical round trips then go from 2 to 10 ms, and to 40 on weak machines.
3. **A starved node gets slots back** once disks are three quarters full ([5728](bugs/5728-starved-nodes-get-slots-back-on-a-full-grid.md)). In the second run one was called slow 61 times, for its twelve disks.
4. **`gc` outlasts the night.** Four rounds took 3 to 9 s each in the first run, the fifth ended at 172 s, and the command at 391 s. That was not traced.
5. **The arms are no longer the limit.** Without faults they are 15% busy, which is 2.6 arm s a GB, for a floor of 1.1. The journal has 2.0 of the night's 4.7.

**The second run does not show whether the cures between the two helped or harmed.** They are the window for each disk ([4923](bugs/4923-the-write-window-was-for-one-disk.md)), the stragglers' rule
([5693](bugs/5693-clients-crowded-the-supernodes-that-were-on-time.md)), the choice of splits, and a lookup of the bucket's retention in each `put`. Its hosts were far busier, and the machines with most late writes were
among those that lost most cores. But its journal took 3.2 arm s a GB, where the first's took 2.0, and I do not know why. The two builds should run side by side, on the same machines.

## 240 nodes, first run

c4c6c71c with 26b51acb, so with the three first cures alone. Six nodes shared a machine. The rivals of the two starved nodes also slowed that machine's network, so its four other nodes were called slow too, and over 160 of the
218 terms are theirs. The checker found `Served` broken three times: a read waited 20 s. Its caller tried gateways in the order of their numbers, and so probably met four bad ones in a row
([5727](bugs/5727-the-checker-tried-neighbouring-gateways.md)). Its record was not kept.

```text
240 nodes with 240 disks, 12000 clients, 61 machines: 59 MB/s a disk, seed 24004
MB/s a disk: mean 58.5; each 10 s 54 57 58 58 44 57 70 61 56 58 62 56 65 61 61 59 60 56 54 53 68 59 58 59
stalls: median 1.8 s, 99% 6.1; longest 2.6 3.2 2.9 3.0 4.9 18.8 16.4 6.0 5.2 8.6 5.4 7.3 9.6 9.8 2.9 3.8 3.8 6.3 6.5 8.5 4.7 5.5 4.4 3.6 3.6
arms busy: mean 45%, busiest 61%, longest queue 0.2 s; busiest % each 10 s 46 48 59 59 42 56 68 60 79 84 82 65 78 65 66 65 69 83 80 99 84 87 89 93
a GB: 9.0 arm s, 767 seeks; 5.7 arm s more in the 131 s after. Arm s/seeks/MB:
  read container 3.0/213/200, log 0.5/54/12, checkpoint 0.5/49/22, other 0.1/17/0
  write journal 2.1/207/61, container 0.6/43/37, log 0.2/23/10, checkpoint 0.1/10/10, draft 0.9/47/73, folder 0.1/6/0, other 0.1/7/0
  commit journal 0.2/22/1, draft 0.1/16/1, folder 0.4/44/2
27457 backups read 3390.6 GB: 6.5% new, 3.0% sent
generator: the worst client waited 25% for its data, and woke 0.05 s late
full: 50% to 41%, 71% at most; at the end healthy, 0 slots moving, 0 planned

BROKEN: Served, 3 times
  line 20295, at 66.8 s, restorer-0: Read went unserved for 20 s: no answer in 10s
  line 20829, at 69.4 s, reader-0: Read went unserved for 20 s: no answer in 10s
  line 31676, at 121.9 s, restorer-0: Read went unserved for 22 s: fewer than 9 of a supernode's peers answer this gateway

pass  bytes done by 250 s: 99.5% of the offer (at least 98%)
MISS  worst 10 s: 67.4% of the offer, from 185 s (at least 70%)
MISS  longest stall: 18.8 s (at most 5)
MISS  terms ended: 218, and 478 for growth (at most 56, for 51 bad slots)
MISS  afterwards: 1 failed or wrong, settled after 51 s (none, 180 s)
pass  restored and compared: 527 GB (all)
```

## 240 nodes, second run

74c97816, with the four bad nodes on two machines of their own. The hosts took 15% of the stores' time, and half of the coordinator's. The three faults ended 51 terms, one for each slot. The other 355 came after the growth had begun, and 22 sound
nodes were called slow in the run, many of them neighbours on a machine. That was not traced. The checker found no loss and no wrong answer, but the grid did not settle in its time. Every client restored and compared all. The last
mark says MISS only because I began that step while the coordinator's machine, which has no clients, was still in the night's.

```text
240 nodes with 240 disks, 12000 clients, 63 machines: 59 MB/s a disk, seed 24005
MB/s a disk: mean 56.9; each 10 s 52 57 56 56 57 58 56 59 57 59 59 61 57 57 57 58 57 53 50 54 61 62 54 58
stalls: median 1.4 s, 99% 5.0; longest 3.6 3.5 3.3 4.0 4.3 9.7 5.1 8.1 5.6 6.4 7.0 5.6 4.2 5.7 4.3 4.5 4.7 5.2 6.9 9.6 9.5 5.8 4.9 6.8 7.2
arms busy: mean 38%, busiest 52%, longest queue 0.2 s; busiest % each 10 s 40 49 51 57 64 72 76 67 57 54 65 93 92 85 49 49 51 63 90 97 86 69 71 94
a GB: 7.8 arm s, 692 seeks; 5.6 arm s more in the 203 s after. Arm s/seeks/MB:
  read container 2.3/167/141, checkpoint 0.3/19/18, other 0.1/11/0
  write journal 3.0/329/56, container 0.4/26/36, log 0.2/21/9, checkpoint 0.1/3/9, draft 0.7/36/59, folder 0.1/6/0
  commit journal 0.1/14/0, draft 0.1/13/1, folder 0.3/31/2
27403 backups read 3306.4 GB: 6.5% new, 2.9% sent
generator: the worst client waited 58% for its data, and woke 0.52 s late
full: 50% to 42%, 75% at most; at the end healthy, 0 slots moving, 0 planned

BROKEN: Heals, 1 times
  line 46821, at 422.8 s, final: not reached in time: healthy and settled

MISS  bytes done by 250 s: 96.9% of the offer (at least 98%)
pass  worst 10 s: 81.3% of the offer, from 181 s (at least 70%)
MISS  longest stall: 9.7 s (at most 5)
MISS  terms ended: 406, and 337 for growth (at most 56, for 51 bad slots)
MISS  afterwards: 1 failed or wrong, settled after 179 s (none, 180 s)
MISS  restored and compared: 527 GB (all)
```


## The full size, first run

702f93a5 with the changes that became 7f032240 and 033dcd66, and two to checkpoints and write-back. I restored nothing, to keep machines for a second run. `settled` waited at first for splits, which waited for one slow new node, and then for
the starved nodes to delete their files. 74c97816 changes both.

```text
84 nodes with 1008 disks, 50000 clients, 149 machines: 59 MB/s a disk, seed 8404
MB/s a disk: mean 58.5; each 10 s 55 57 57 58 58 60 59 59 54 60 59 57 61 59 50 57 57 64 64 63 63 55 62 60
stalls: median 1.5 s, 99% 6.1; longest 3.5 4.7 4.0 2.9 5.3 3.7 4.2 5.3 10.0 17.1 16.7 24.2 19.5 15.7 9.7 16.0 16.2 15.7 18.1 12.2 6.3 5.5 10.9 6.3 9.5
arms busy: mean 24%, busiest 30%, longest queue 0.2 s; busiest % each 10 s 43 31 34 24 23 18 22 43 47 53 45 74 61 61 67 62 65 57 79 83 83 84 85 75
a GB: 4.7 arm s, 408 seeks; 0.9 arm s more in the 199 s after. Arm s/seeks/MB:
  read container 0.6/37/52, checkpoint 0.2/12/18, other 0.1/9/0
  write journal 2.0/206/51, container 0.4/26/36, log 0.2/22/7, checkpoint 0.1/5/15, draft 0.4/23/37
  commit journal 0.1/11/0, draft 0.1/9/1, folder 0.2/27/1
114781 backups read 14206.9 GB: 6.4% new, 2.9% sent
generator: the worst client waited 50% for its data, and woke 6.00 s late
full: 51% to 70%, 75% at most; at the end healthy, 0 slots moving, 0 planned
pass  bytes done by 250 s: 99.3% of the offer (at least 98%)
pass  worst 10 s: 82.3% of the offer, from 138 s (at least 70%)
MISS  longest stall: 24.2 s (at most 5)
pass  terms ended: 648, and 1265 for growth (at most 649, for 590 bad slots)
MISS  afterwards: 0 failed or wrong, not settled (none, 180 s)
MISS  restored and compared: 0 GB (all)
```

| The night and its limits | s | Counted from |
| --- | --: | --: |
| It took, to the last acknowledgement | 257 | 14207 GB |
| The clients' pace | 240 | 59 MB/s for each of 1008 disks |
| Arms, for the work that they did | 69 | 69701 arm s, with repair and collection |
| Arms, for the bytes alone | 3.7 | 415 GB sent, written once as 12 for 9, with no seek |
| Cores of the stores | 88 | 59282 CPU s on 672 cores |
| Cores of the clients | 122 | 48922 CPU s on 400 cores |
| Cores of the coordinator | 32 | 258 CPU s on 8 cores |

| Finished after, s | Count | Half | 90% | Last |
| --- | --: | --: | --: | --: |
| Forming: machines | 149 | 7.5 | 9.8 | 10.3 |
| Tokens: machines | 50 | 116.6 | 124.4 | 129.9 |
| Earlier versions: machines | 50 | 233.6 | 235.7 | 278.6 |
| Restart on hard disks: machines | 1 | 53.5 | 53.5 | 53.5 |
| Collection: machines | 1 | 371.1 | 371.1 | 371.1 |
| The night: machines | 50 | 247.4 | 251.2 | 257.0 |
| The night: busy clients | 2016 | 241.7 | 245.5 | 257.0 |
| After the kill: supernodes | 152 | 86.4 | 131.1 | 150.9 |
| After the freeze: supernodes | 151 | 75.5 | 83.3 | 90.9 |
| After the growth: supernodes | 1070 | 51.2 | 179.6 | 220.2 |

| Requests, s | Count | Typical | Slowest 1% | Worst |
| --- | --: | --: | --: | --: |
| A backup's longest stall | 114781 | 1.460 | 6.071 | 24.205 |
| From its last byte to the acknowledgement | 114781 | 1.455 | 6.052 | 24.205 |
| From when it was due to the acknowledgement | 114781 | 1.429 | 9.761 | 144.487 |
| An arm's queue | 254688 | 0.000 | 0.031 | 0.194 |
| A round trip between machines | 35909 | 0.003 | 0.104 | 0.801 |
| The grid's status | 226 | 1.164 | 2.826 | 2.941 |
| A query at a gateway (mean 0.030) | 567224 | ≤ 0.02 | ≤ 0.5 | ≤ 5 |
| A write at a gateway (mean 0.311) | 351144 | ≤ 0.5 | ≤ 2 | ≤ 10 |
| A root at a gateway (mean 0.516) | 227047 | ≤ 0.5 | ≤ 5 | ≤ 10 |

| Cores' time | Computing | In the kernel: sockets, pipes, files | Tunnels | Stolen | Idle | The busiest machine |
| --- | --: | --: | --: | --: | --: | --: |
| Earlier versions: stores | 6% | 6% | 14% | 3% | 70% | 73% |
| Earlier versions: clients | 17% | 9% | 4% | 2% | 68% | 73% |
| Earlier versions: coordinator | 6% | 1% | 5% | 1% | 87% | 13% |
| The night: stores | 8% | 8% | 16% | 4% | 65% | 61% |
| The night: clients | 19% | 19% | 8% | 3% | 52% | 81% |
| The night: coordinator | 5% | 2% | 5% | 0% | 88% | 12% |

| A busy client's waiting | Share |
| --- | --: |
| `put` took no data | 3% |
| For the acknowledgement | 26% |
| For the generator | 2% |
| For the next byte to be due, or a process to start | 69% |

| From second | MB/s a disk | Commit: typical, 1% | Stall | Arms %: mean, most | Stores % | Clients % | Coordinator % | Round trip, ms | Supernodes | Terms ended | Moving | Epoch |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 0 | 55 | 1.04, 1.81 | 3.5 | 16, 43 | 22, 76 | 44, 96 | 7, 7 | 2, 42 | 1024 | 0 | 0 | 1 |
| 10 | 57 | 1.09, 1.93 | 4.7 | 15, 31 | 24, 72 | 43, 92 | 8, 8 | 2, 20 | 1024 | 0 | 0 | 1 |
| 20 collection | 57 | 1.14, 2.21 | 4.0 | 23, 34 | 33, 77 | 45, 93 | 13, 13 | 2, 130 | 1024 | 0 | 0 | 3 |
| 30 | 58 | 1.13, 2.14 | 2.9 | 16, 24 | 30, 76 | 47, 95 | 12, 12 | 2, 30 | 1024 | 0 | 0 | 5 |
| 40 starving | 58 | 1.30, 3.40 | 5.3 | 14, 23 | 31, 61 | 50, 95 | 10, 10 | 2, 36 | 1024 | 282 | 295 | 5 |
| 50 | 60 | 1.06, 1.80 | 3.7 | 12, 18 | 26, 58 | 52, 96 | 8, 8 | 2, 19 | 1024 | 0 | 295 | 5 |
| 60 | 59 | 1.02, 1.84 | 4.2 | 14, 22 | 30, 59 | 53, 95 | 9, 9 | 2, 31 | 1024 | 0 | 295 | 5 |
| 70 | 59 | 1.49, 3.38 | 5.3 | 28, 43 | 42, 65 | 54, 95 | 11, 11 | 5, 97 | 1024 | 0 | 295 | 6 |
| 80 kill | 54 | 2.06, 5.58 | 10.0 | 28, 47 | 42, 72 | 50, 96 | 12, 12 | 7, 151 | 1024 | 152 | 456 | 6 |
| 90 | 60 | 1.56, 6.09 | 17.1 | 27, 53 | 39, 71 | 53, 97 | 11, 11 | 5, 115 | 1024 | 0 | 416 | 6 |
| 100 | 59 | 1.39, 5.42 | 16.7 | 25, 45 | 38, 71 | 53, 97 | 11, 11 | 4, 88 | 1024 | 0 | 390 | 6 |
| 110 | 57 | 1.63, 11.65 | 24.2 | 28, 74 | 40, 68 | 52, 96 | 13, 13 | 4, 123 | 1024 | 0 | 386 | 6 |
| 120 | 61 | 1.56, 6.85 | 19.5 | 28, 61 | 41, 67 | 54, 96 | 13, 13 | 5, 82 | 1024 | 0 | 378 | 6 |
| 130 | 59 | 1.66, 3.91 | 15.7 | 32, 61 | 42, 64 | 54, 96 | 11, 11 | 5, 123 | 1024 | 0 | 373 | 6 |
| 140 freeze | 50 | 2.89, 6.88 | 9.7 | 40, 67 | 44, 65 | 52, 97 | 15, 15 | 11, 210 | 1024 | 151 | 525 | 6 |
| 150 | 57 | 1.93, 8.63 | 16.0 | 36, 62 | 42, 66 | 54, 95 | 16, 16 | 6, 187 | 1024 | 0 | 356 | 6 |
| 160 | 57 | 1.88, 9.67 | 16.2 | 37, 65 | 41, 72 | 54, 96 | 14, 14 | 4, 141 | 1024 | 0 | 223 | 6 |
| 170 growth | 64 | 1.44, 6.89 | 15.7 | 29, 57 | 40, 70 | 56, 93 | 16, 16 | 3, 80 | 1024 | 115 | 464 | 6 |
| 180 | 64 | 1.36, 6.54 | 18.1 | 31, 79 | 41, 68 | 53, 92 | 17, 17 | 4, 67 | 1024 | 188 | 693 | 6 |
| 190 | 63 | 1.42, 4.33 | 12.2 | 36, 83 | 41, 67 | 52, 93 | 18, 18 | 4, 62 | 1024 | 162 | 707 | 6 |
| 200 | 63 | 1.33, 2.65 | 6.3 | 35, 83 | 40, 70 | 50, 92 | 17, 17 | 4, 58 | 1024 | 198 | 635 | 6 |
| 210 | 55 | 1.27, 2.68 | 5.5 | 32, 84 | 35, 66 | 44, 89 | 15, 15 | 3, 87 | 1024 | 169 | 491 | 6 |
| 220 | 62 | 1.71, 6.42 | 10.9 | 28, 85 | 35, 70 | 47, 86 | 14, 14 | 3, 71 | 1024 | 128 | 482 | 6 |
| 230 | 60 | 1.05, 3.44 | 6.3 | 22, 75 | 27, 65 | 42, 92 | 12, 12 | 2, 66 | 1032 | 57 | 153 | 6 |
| 240 |  | 1.70, 7.61 | 9.5 | 14, 53 | 13, 48 | 9, 75 | 10, 10 | 2, 72 | 1033 | 34 | 96 | 6 |
| 250 |  | 2.89, 10.96 | 11.0 | 10, 70 | 5, 21 | 2, 35 | 9, 9 | 2, 49 | 1047 | 28 | 147 | 6 |
| 260 |  | nan, nan | nan | 4, 52 | 3, 9 | 1, 7 | 8, 8 | 2, 34 | 1050 | 6 | 85 | 6 |
| 270 |  | nan, nan | nan | 2, 45 | 2, 10 | 1, 8 | 8, 8 | 2, 48 | 1051 | 2 | 79 | 6 |
| 280 |  | nan, nan | nan | 3, 56 | 2, 10 | 1, 7 | 9, 9 | 2, 31 | 1052 | 2 | 77 | 6 |
| 290 |  | nan, nan | nan | 3, 49 | 2, 10 | 1, 7 | 10, 10 | 2, 74 | 1054 | 4 | 73 | 6 |
| 300 |  | nan, nan | nan | 4, 65 | 3, 10 | 1, 7 | 9, 9 | 2, 51 | 1056 | 4 | 93 | 6 |
| 310 |  | nan, nan | nan | 5, 55 | 3, 22 | 1, 7 | 8, 8 | 2, 62 | 1061 | 12 | 70 | 6 |
| 320 |  | nan, nan | nan | 5, 52 | 4, 25 | 1, 8 | 7, 7 | 2, 82 | 1067 | 12 | 85 | 6 |
| 330 |  | nan, nan | nan | 8, 60 | 5, 34 | 1, 7 | 8, 8 | 2, 35 | 1080 | 28 | 58 | 6 |
| 340 |  | nan, nan | nan | 17, 96 | 9, 67 | 1, 8 | 9, 9 | 2, 35 | 1110 | 100 | 87 | 6 |
| 350 |  | nan, nan | nan | 15, 82 | 8, 37 | 1, 8 | 8, 8 | 2, 39 | 1126 | 32 | 11 | 6 |
| 360 |  | nan, nan | nan | 9, 75 | 6, 29 | 1, 7 | 8, 8 | 2, 29 | 1138 | 24 | 0 | 6 |
| 370 |  | nan, nan | nan | 4, 59 | 3, 10 | 1, 10 | 9, 9 | 2, 15 | 1145 | 14 | 48 | 6 |
| 380 |  | nan, nan | nan | 6, 81 | 4, 18 | 1, 10 | 10, 10 | 2, 11 | 1151 | 12 | 0 | 6 |
| 390 |  | nan, nan | nan | 1, 49 | 2, 10 | 1, 10 | 7, 7 | 2, 10 | 1152 | 2 | 0 | 6 |
| 400 |  | nan, nan | nan | 0, 2 | 1, 10 | 1, 9 | 9, 9 | 2, 8 | 1152 | 0 | 0 | 6 |
| 410 |  | nan, nan | nan | 0, 2 | 1, 10 | 1, 7 | 8, 8 | 2, 7 | 1152 | 0 | 0 | 6 |
| 420 |  | nan, nan | nan | 0, 3 | 2, 9 | 1, 9 | 7, 7 | 2, 7 | 1152 | 0 | 0 | 6 |

- The slowest 1%, 1148 backups, ended after: freeze 561, kill 296, growth 291
- 1083 were of busy clients, and 33 came from one machine, which was 42% busy
- Busiest stores (and their time for fixed work, against the median): 63% (1.02), 52% (1.28), 51% (0.90), 51% (0.84). A GB: 4.11 CPU s, of which daemons 1.64; 172450 segments, 90 resent, 3.3 connections. At most 3560 sockets and a daemon of 1976 MB; at least 15.9 GB free
- Busiest clients (and their time for fixed work, against the median): 84% (0.79), 84% (1.44), 79% (1.09), 75% (1.52). A GB: 3.42 CPU s, of which daemons 0.00; 30396 segments, 21 resent, 21.3 connections. At most 1321 sockets and a daemon of 0 MB; at least 22.6 GB free
- Busiest coordinator (and their time for fixed work, against the median): 13% (1.15). A GB: 0.02 CPU s, of which daemons 0.01; 248 segments, 0 resent, 0.1 connections. At most 1549 sockets and a daemon of 196 MB; at least 33.1 GB free
- Busiest arms (and their nodes' slots, of 146.3 on average): 30% (145), 30% (146), 30% (147), 30% (147)

**Why the last were last.** They were large backups that wrote to three weak machines, while repair filled the network ([4923](bugs/4923-the-write-window-was-for-one-disk.md)). Machines mostly waited: the stores were 65% idle, and a busy client
spent 26% of its time waiting for acknowledgements.

## The full size, second run

74c97816. By my mistake the first run's program wrote the earlier versions; the new one took over at the restart on hard disks. Clients woke up to 14 s late, so the benchmark calls the miss an error.

```text
84 nodes with 1008 disks, 50000 clients, 149 machines: 59 MB/s a disk, seed 8405
MB/s a disk: mean 48.2; each 10 s 53 56 50 55 52 60 55 49 44 55 49 50 56 54 41 51 46 26 43 46 42 43 31 48
stalls: median 3.0 s, 99% 19.1; longest 3.7 9.8 7.7 17.4 23.7 28.7 31.2 24.8 27.7 33.7 34.1 50.8 46.7 56.7 89.0 37.4 54.4 37.3 58.1 60.2 60.8 61.3 65.0 111.0 81.5
arms busy: mean 22%, busiest 41%, longest queue 0.1 s; busiest % each 10 s 20 32 61 100 100 100 100 100 49 39 37 37 37 41 58 74 35 56 72 65 67 61 58 70
a GB: 5.3 arm s, 515 seeks; 2.3 arm s more in the 196 s after. Arm s/seeks/MB:
  read container 0.5/23/45, checkpoint 0.2/11/12, draft 0.1/8/1, other 0.1/11/0
  write journal 3.2/353/54, container 0.5/27/36, log 0.2/21/6, checkpoint 0.1/3/9, draft 0.1/8/12
  commit journal 0.1/13/1, folder 0.1/12/1
110163 backups read 11967.9 GB: 6.5% new, 2.9% sent
generator: the worst client waited 40% for its data, and woke 14.35 s late
full: 50% to 73%, 78% at most; at the end degraded, 90 slots moving, 12 planned
MISS  bytes done by 250 s: 81.6% of the offer (at least 98%)
MISS  worst 10 s: 37.8% of the offer, from 171 s (at least 70%)
MISS  longest stall: 111.0 s (at most 5)
MISS  terms ended: 1814, and 2104 for growth (at most 641, for 583 bad slots)
MISS  afterwards: 0 failed or wrong, not settled (none, 180 s)
pass  restored and compared: 2210 GB (all)
```

| The night and its limits | s | Counted from |
| --- | --: | --: |
| It took, to the last acknowledgement | 299 | 11968 GB |
| The clients' pace | 240 | 59 MB/s for each of 1008 disks |
| Arms, for the work that they did | 73 | 73141 arm s, with repair and collection |
| Arms, for the bytes alone | 3.1 | 352 GB sent, written once as 12 for 9, with no seek |
| Cores of the stores | 115 | 77535 CPU s on 672 cores |
| Cores of the clients | 150 | 60179 CPU s on 400 cores |
| Cores of the coordinator | 84 | 669 CPU s on 8 cores |

| Finished after, s | Count | Half | 90% | Last |
| --- | --: | --: | --: | --: |
| Forming: machines | 149 | 7.9 | 10.5 | 11.3 |
| Tokens: machines | 50 | 111.0 | 121.3 | 133.9 |
| Earlier versions: machines | 50 | 272.7 | 281.3 | 294.9 |
| Restart on hard disks: machines | 1 | 20.8 | 20.8 | 20.8 |
| Restoring all: machines | 50 | 168.0 | 184.6 | 208.2 |
| The night: machines | 50 | 265.0 | 269.8 | 298.7 |
| The night: busy clients | 2016 | 251.5 | 256.4 | 298.7 |
| After the kill: supernodes | 149 | 78.6 | 153.5 | 297.2 |
| After the freeze: supernodes | 151 | 91.6 | 137.4 | inf |
| After the growth: supernodes | 940 | 126.7 | 230.2 | inf |

| Requests, s | Count | Typical | Slowest 1% | Worst |
| --- | --: | --: | --: | --: |
| A backup's longest stall | 110163 | 3.003 | 19.057 | 110.965 |
| From its last byte to the acknowledgement | 110163 | 3.000 | 19.005 | 110.965 |
| From when it was due to the acknowledgement | 110163 | 3.236 | 55.681 | 199.726 |
| An arm's queue | 254688 | 0.000 | 0.025 | 0.128 |
| A round trip between machines | 35909 | 0.005 | 0.251 | 0.814 |
| The grid's status | 218 | 1.248 | 4.197 | 4.443 |
| A query at a gateway (mean 0.108) | 530799 | ≤ 0.02 | ≤ 2 | ≤ 10 |
| A write at a gateway (mean 0.537) | 322562 | ≤ 0.5 | ≤ 5 | ≤ 30 |
| A root at a gateway (mean 1.054) | 214910 | ≤ 1 | ≤ 10 | ≤ 30 |

| Cores' time | Computing | In the kernel: sockets, pipes, files | Tunnels | Stolen | Idle | The busiest machine |
| --- | --: | --: | --: | --: | --: | --: |
| Earlier versions: stores | 5% | 6% | 13% | 13% | 63% | 71% |
| Earlier versions: clients | 14% | 8% | 4% | 8% | 66% | 67% |
| Earlier versions: coordinator | 5% | 1% | 4% | 2% | 87% | 13% |
| The night: stores | 7% | 6% | 14% | 14% | 59% | 78% |
| The night: clients | 17% | 18% | 7% | 13% | 45% | 85% |
| The night: coordinator | 8% | 3% | 6% | 11% | 72% | 28% |
| Restoring all: stores | 4% | 5% | 3% | 16% | 72% | 76% |
| Restoring all: clients | 17% | 13% | 9% | 16% | 45% | 85% |
| Restoring all: coordinator | 8% | 2% | 3% | 10% | 77% | 23% |

| A busy client's waiting | Share |
| --- | --: |
| `put` took no data | 7% |
| For the acknowledgement | 55% |
| For the generator | 3% |
| For the next byte to be due, or a process to start | 35% |

| From second | MB/s a disk | Commit: typical, 1% | Stall | Arms %: mean, most | Stores % | Clients % | Coordinator % | Round trip, ms | Supernodes | Terms ended | Moving | Epoch |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 0 | 53 | 1.41, 3.01 | 3.7 | 14, 20 | 30, 70 | 52, 86 | 7, 7 | 3, 88 | 1024 | 0 | 0 | 1 |
| 10 | 56 | 1.44, 4.70 | 9.8 | 19, 32 | 38, 76 | 55, 90 | 9, 9 | 4, 101 | 1024 | 0 | 0 | 1 |
| 20 collection | 50 | 2.10, 5.82 | 7.7 | 30, 61 | 43, 82 | 54, 94 | 10, 10 | 4, 185 | 1024 | 0 | 0 | 2 |
| 30 | 55 | 2.16, 9.83 | 17.4 | 30, 100 | 40, 82 | 55, 94 | 9, 9 | 3, 189 | 1024 | 13 | 13 | 3 |
| 40 starving | 52 | 2.66, 13.73 | 23.7 | 21, 100 | 40, 80 | 54, 94 | 12, 12 | 3, 232 | 1024 | 269 | 304 | 3 |
| 50 | 60 | 1.89, 14.63 | 28.7 | 21, 100 | 37, 78 | 60, 94 | 12, 12 | 3, 164 | 1024 | 0 | 304 | 3 |
| 60 | 55 | 1.89, 10.50 | 31.2 | 20, 100 | 40, 81 | 60, 97 | 20, 20 | 3, 193 | 1024 | 0 | 304 | 4 |
| 70 | 49 | 2.39, 10.34 | 24.8 | 22, 100 | 44, 81 | 61, 95 | 23, 23 | 5, 271 | 1024 | 9 | 313 | 4 |
| 80 kill | 44 | 3.20, 15.27 | 27.7 | 25, 49 | 48, 80 | 63, 95 | 18, 18 | 8, 242 | 1024 | 152 | 472 | 4 |
| 90 | 55 | 2.63, 20.89 | 33.7 | 24, 39 | 45, 78 | 66, 95 | 18, 18 | 6, 283 | 1024 | 0 | 409 | 4 |
| 100 | 49 | 2.56, 15.15 | 34.1 | 23, 37 | 42, 78 | 62, 95 | 17, 17 | 5, 257 | 1024 | 4 | 391 | 4 |
| 110 | 50 | 2.99, 16.39 | 50.8 | 26, 37 | 41, 79 | 59, 97 | 20, 20 | 4, 261 | 1024 | 13 | 344 | 4 |
| 120 | 56 | 2.25, 15.67 | 46.7 | 25, 37 | 42, 76 | 62, 96 | 15, 15 | 4, 211 | 1024 | 0 | 188 | 4 |
| 130 | 54 | 2.01, 11.16 | 56.7 | 23, 41 | 44, 78 | 65, 96 | 17, 17 | 5, 181 | 1024 | 0 | 176 | 4 |
| 140 freeze | 41 | 3.73, 19.01 | 89.0 | 24, 58 | 47, 79 | 65, 96 | 30, 30 | 7, 258 | 1024 | 163 | 348 | 4 |
| 150 | 51 | 2.41, 15.52 | 37.4 | 25, 74 | 45, 78 | 70, 96 | 32, 32 | 6, 302 | 1024 | 13 | 225 | 4 |
| 160 | 46 | 2.06, 16.40 | 54.4 | 23, 35 | 39, 78 | 64, 98 | 37, 37 | 4, 212 | 1024 | 47 | 287 | 4 |
| 170 growth | 26 | 4.17, 17.62 | 37.3 | 23, 56 | 39, 80 | 54, 96 | 24, 24 | 5, 275 | 1024 | 75 | 439 | 4 |
| 180 | 43 | 5.09, 20.98 | 58.1 | 29, 72 | 47, 79 | 63, 94 | 33, 33 | 7, 318 | 1024 | 141 | 470 | 4 |
| 190 | 46 | 4.09, 24.04 | 60.2 | 29, 65 | 49, 80 | 66, 96 | 44, 44 | 8, 437 | 1024 | 65 | 514 | 4 |
| 200 | 42 | 4.15, 17.99 | 60.8 | 28, 67 | 51, 80 | 66, 96 | 61, 61 | 10, 351 | 1024 | 136 | 618 | 4 |
| 210 | 43 | 3.75, 18.70 | 61.3 | 28, 61 | 47, 79 | 62, 97 | 64, 64 | 9, 367 | 1024 | 111 | 599 | 4 |
| 220 | 31 | 4.33, 17.46 | 65.0 | 25, 58 | 42, 78 | 47, 94 | 62, 62 | 5, 304 | 1024 | 175 | 617 | 4 |
| 230 | 48 | 4.97, 22.79 | 111.0 | 27, 70 | 41, 80 | 52, 94 | 51, 51 | 5, 280 | 1024 | 125 | 662 | 4 |
| 240 |  | 5.40, 37.06 | 81.5 | 23, 47 | 42, 77 | 35, 93 | 38, 38 | 5, 242 | 1024 | 550 | 1138 | 4 |
| 250 |  | 9.11, 39.17 | 82.8 | 16, 87 | 31, 77 | 16, 69 | 40, 40 | 4, 199 | 1024 | 168 | 1228 | 4 |
| 260 |  | 19.95, 66.38 | 66.4 | 12, 95 | 16, 74 | 5, 22 | 35, 35 | 3, 133 | 1024 | 193 | 1267 | 4 |
| 270 |  | 33.40, 41.22 | 41.2 | 15, 97 | 14, 73 | 3, 17 | 26, 26 | 3, 132 | 1024 | 117 | 1107 | 4 |
| 280 |  | nan, nan | nan | 16, 97 | 15, 75 | 3, 11 | 22, 22 | 3, 132 | 1024 | 223 | 860 | 4 |
| 290 |  | 4.41, 4.41 | 5.6 | 14, 96 | 14, 74 | 2, 10 | 22, 22 | 3, 121 | 1024 | 224 | 598 | 4 |
| 300 |  | nan, nan | nan | 9, 55 | 10, 73 | 3, 9 | 21, 21 | 3, 97 | 1024 | 55 | 397 | 4 |
| 310 |  | nan, nan | nan | 9, 57 | 14, 73 | 4, 11 | 22, 22 | 4, 168 | 1024 | 205 | 507 | 4 |
| 320 |  | nan, nan | nan | 8, 85 | 10, 72 | 3, 13 | 18, 18 | 3, 167 | 1024 | 133 | 284 | 4 |
| 330 |  | nan, nan | nan | 7, 47 | 8, 72 | 3, 10 | 15, 15 | 3, 225 | 1024 | 60 | 267 | 4 |
| 340 |  | nan, nan | nan | 15, 85 | 13, 73 | 3, 11 | 15, 15 | 3, 134 | 1042 | 109 | 288 | 4 |
| 350 |  | nan, nan | nan | 14, 79 | 11, 73 | 3, 10 | 15, 15 | 3, 121 | 1058 | 112 | 308 | 4 |
| 360 |  | nan, nan | nan | 15, 79 | 13, 71 | 3, 10 | 22, 22 | 3, 104 | 1076 | 121 | 325 | 4 |
| 370 |  | nan, nan | nan | 10, 83 | 11, 72 | 4, 10 | 17, 17 | 4, 127 | 1086 | 30 | 273 | 4 |
| 380 |  | nan, nan | nan | 10, 73 | 11, 71 | 3, 11 | 12, 12 | 3, 116 | 1093 | 20 | 227 | 4 |
| 390 |  | nan, nan | nan | 8, 75 | 9, 71 | 3, 9 | 15, 15 | 3, 115 | 1105 | 29 | 138 | 4 |
| 400 |  | nan, nan | nan | 7, 72 | 7, 72 | 2, 8 | 10, 10 | 3, 127 | 1115 | 22 | 127 | 4 |
| 410 |  | nan, nan | nan | 5, 45 | 6, 71 | 2, 7 | 10, 10 | 3, 124 | 1119 | 10 | 130 | 4 |
| 420 |  | nan, nan | nan | 6, 49 | 7, 72 | 3, 10 | 12, 12 | 3, 95 | 1125 | 20 | 117 | 4 |

- The slowest 1%, 1102 backups, ended after: growth 713, kill 237, freeze 127, starving 25
- 1047 were of busy clients, and 29 came from one machine, which was 45% busy
- Busiest stores (and their time for fixed work, against the median): 78% (0.99), 74% (0.71), 74% (1.21), 71% (1.08). A GB: 5.89 CPU s, of which daemons 1.89; 147969 segments, 94 resent, 4.5 connections. At most 3777 sockets and a daemon of 1492 MB; at least 15.5 GB free
- Busiest clients (and their time for fixed work, against the median): 91% (0.97), 85% (0.97), 81% (0.78), 79% (0.98). A GB: 4.94 CPU s, of which daemons 0.00; 32336 segments, 25 resent, 27.9 connections. At most 1413 sockets and a daemon of 0 MB; at least 19.5 GB free
- Busiest coordinator (and their time for fixed work, against the median): 27% (1.08). A GB: 0.04 CPU s, of which daemons 0.01; 285 segments, 0 resent, 0.1 connections. At most 1573 sockets and a daemon of 253 MB; at least 33.0 GB free
- Busiest arms (and their nodes' slots, of 146.3 on average): 41% (145), 39% (147), 39% (147), 36% (146)
