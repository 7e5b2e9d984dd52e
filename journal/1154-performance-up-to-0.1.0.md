# 1154. Performance, as measured up to 0.1.0

docs/performance.md as it stood at 128ae735, with its earlier runs and targets.

A later night through `put` costs 2.2 CPU seconds a GB from a file and 2.6 from a pipe, clients and grid together,
where borg takes 4.3 and restic 10.0. It runs about six times as fast as either. All-new data costs about as much as in
Ceph, and twice what it does in borg. A restore is 1.6 times as fast as borg's, for twice the CPU. Of [our own
targets](#the-targets), those for CPU are all missed.
benchmarks.md describes the workloads and how each figure is taken.

Every figure names its commit, and is the median (worst) of three runs unless it says otherwise. The machine was an
otherwise idle virtual one: 32 cores of an AMD EPYC, and one disk that writes 1.6 to 2.2 GB/s and syncs in 0.21 to
0.31 ms. Its host has other tenants, and the same code differs by a tenth from one hour to the next.

## What the fixes since d86f5c5 cost

All other figures on this page are older than those fixes. This is d86f5c5 → aa543154, in turn on one idle machine, each
time with a new grid of 16 nodes: `gridvault bench restore --seed 1 --size 8GiB --nights 5`. Medians of five runs.

| | MB/s (range) | Clients' CPU s/GB | Grid's CPU s/GB | Disk reads/MiB |
|---|---|---|---|---|
| First night | 1,209 (1,159–1,242) → 1,203 (1,143–1,240) | 3.92 → 4.11 | 5.62 → 6.33 | 0 → 0.38 |
| Later nights | 6,034 (5,861–6,171) → 6,038 (5,916–6,063) | 0.87 → 0.88 | 0.66 → 0.77 | 0.11 → 0.26 |
| Restore after the last | 3,011 (2,680–3,216) → 2,608 (2,386–2,834) | 1.93 → 1.91 | 2.64 → 2.86 | 0.12 → 0.12 |

Backups are as fast as before, for 13 to 17% more of the grid's CPU. A restore is 13% slower. The added reads cost little on
this machine's disk, and would cost more on hard disks. Directories, devices and large grids were not measured; each bug's
journal entry says what its fix costs there.

## Beside restic, borg, Ceph and the floor

![CPU seconds for each logical GB](../docs/images/cpu.svg)

![Logical MB a second](../docs/images/rate.svg)

This is commit 2018640, with 16 node processes, and with TLS and tokens on. The tools are Debian 12's: restic 0.14, borg
1.2.4 and Ceph 16.2. They took turns on the same streams, the second time in reverse order, and a ratio is taken within
each run. The host was busy during the first and third runs with 8 clients. The floor and Ceph are from earlier
comparisons on a like machine. [data/compare.csv](../docs/data/compare.csv) has every run.

| | Tool | MB/s | CPU s/GB | With start-up | Of it, servers | Clients' MB |
|---|---|---|---|---|---|---|
| A later night: 8 clients, 3 GiB | the floor (1cce8cf) | 1674 (1056) | 1.07 (1.50) | 1.08 (1.50) | | 145 (145) |
| | `bench` | 5546 (5223) | 1.59 (1.60) | 1.59 (1.60) | 0.70 (0.70) | 716 (728) |
| | **`put`, a file** | 4610 (3488) | 2.15 (2.22) | 2.17 (2.24) | 0.90 (0.97) | 716 (720) |
| | **`put`, a pipe** | 3907 (3068) | 2.56 (2.65) | 2.58 (2.67) | 0.91 (1.00) | 679 (685) |
| | borg | 590 (586) | 4.28 (4.32) | 5.38 (5.50) | | 656 (656) |
| | restic | 568 (505) | 9.99 (10.8) | 11.2 (12.2) | | 2308 (2334) |
| All new: 8 clients, 2 GiB | `bench` | 1021 (971) | 11.0 (11.3) | 11.0 (11.3) | 6.59 (6.77) | 685 (702) |
| | **`put`, a pipe** | 948 (944) | 11.7 (11.9) | 11.8 (11.9) | 6.65 (6.79) | 821 (822) |
| | borg | 516 (463) | 5.27 (5.46) | 6.96 (7.33) | | 655 (656) |
| | restic | 517 (516) | 18.5 (19.4) | 20.5 (20.9) | | 2907 (2920) |
| | Ceph (beside 30665eb) | 897 (669) | 11.9 (15.2) | 12.3 (15.6) | 9.87 (12.8) | 1092 (1095) |
| One stream of 1.5 GiB, later | the floor (1cce8cf) | 482 (474) | 1.06 (1.09) | 1.06 (1.09) | | 18.2 (18.4) |
| | **`put`, a file** | 2157 (2132) | 1.92 (1.94) | 1.93 (1.94) | 0.84 (0.86) | 98.0 (100) |
| | **`put`, a pipe** | 1662 (1622) | 2.24 (2.29) | 2.25 (2.30) | 0.83 (0.89) | 95.3 (99.2) |
| | borg | 208 (200) | 3.57 (3.70) | 3.81 (3.99) | | 81.7 (81.9) |
| The same, all new | the floor (1cce8cf) | 515 (476) | 1.05 (1.09) | 1.05 (1.09) | | 18.2 (18.4) |
| | **`put`, a file** | 522 (516) | 11.6 (11.7) | 11.6 (11.7) | 7.17 (7.25) | 110 (111) |
| | **`put`, a pipe** | 507 (493) | 12.0 (12.4) | 12.0 (12.4) | 7.16 (7.49) | 108 (112) |
| | borg | 151 (149) | 5.18 (5.33) | 5.47 (5.58) | | 81.7 (81.7) |
| Aged restore: 4 clients, 0.4 GB | **`get`** | 544 (469) | 5.90 (6.43) | 5.99 (6.51) | 3.33 (3.65) | 264 (268) |
| | borg | 320 (300) | 3.07 (3.96) | 7.38 (7.41) | | 328 (328) |
| The same, fresh | **`get`** | 592 (530) | 5.78 (5.83) | 5.86 (5.92) | 3.15 (3.18) | 269 (270) |
| | borg | 344 (329) | 2.87 (3.74) | 7.15 (7.23) | | 327 (328) |

- `bench` (*Gridvault* in the plots) has its streams in memory. **`put` from a pipe is the like of the other tools:** a
  process for each backup. The floor reads a pipe too. The files had just been written, and were in the page cache.
- *The floor* reads a pipe, cuts and hashes, on one core for each stream, and keeps nothing. It bounds CPU, not the
  rate.
- restic and borg keep one local copy. Ceph (13 OSDs, objects of 4 MiB) writes 12 fragments as Gridvault does, but
  neither compresses, deduplicates nor encrypts.
- The runs are short: a later night takes Gridvault about a second or less, and ends with its largest stream.
- *CPU s/GB*, which the plot shows, leaves out each process's start-up: what it takes for a backup of one byte. *With
  start-up* is all that was spent. Rates always include it. The first is less kind to us, so the targets are judged by
  it. But it once [hid 45 ms of our own](049-put-command-performance.md), so here are both:

| A later night's CPU, as a share of | borg's, less start-up | borg's, with it | restic's, less start-up | restic's, with it |
|---|---|---|---|---|
| `bench` | 1/2.69 (1/2.25) | 1/3.35 (1/2.80) | 1/6.22 (1/5.55) | 1/6.99 (1/6.41) |
| `put`, a file | 1/1.95 (1/1.77) | 1/2.40 (1/2.19) | 1/4.51 (1/4.37) | 1/5.02 (1/5.01) |
| `put`, a pipe | 1/1.61 (1/1.46) | 1/2.06 (1/1.80) | 1/3.89 (1/3.59) | 1/4.34 (1/4.13) |

```sh
compare() { scripts/bench/compare --csv docs/data/compare.csv "$@"; }
compare --workloads night --scale 1.5 --tools gridvault gridvault-file gridvault-pipe restic borg floor
compare --workloads first-night --scale 2 --tools gridvault gridvault-pipe restic borg ceph
compare --workloads one-stream --scale 2 --tools gridvault-file gridvault-pipe borg floor
compare --workloads restore --tools gridvault-pipe borg
scripts/bench/plot
```

At 182b6408 we repeated only the later nights, and made them longer: four of 8 GiB, from 8 clients. They took Gridvault
5 to 9 s, and borg 47 to 62. The host was busy during the second and third runs. `put` took 1/1.88 (1/1.68) of borg's
CPU from a file, and 1/1.62 (1/1.55) from a pipe, less start-up. These runs are not in the plots.

| Tool | MB/s | CPU s/GB | With start-up | Of it, servers | Clients' MB |
|---|---|---|---|---|---|
| **`put`, a file** | 4959 (4471) | 2.12 (2.18) | 2.13 (2.18) | 0.81 (0.89) | 554 (559) |
| **`put`, a pipe** | 4523 (3983) | 2.35 (2.55) | 2.35 (2.56) | 0.80 (0.94) | 716 (718) |
| borg | 710 (553) | 3.74 (4.12) | 4.06 (4.62) | | 656 (656) |

```sh
scripts/bench/compare --workloads night --scale 4 --nights 5 --tools gridvault-file gridvault-pipe borg
```

## Before and after bases and bundles

`gridvault bench` at 5139007, which had no bases, bundles or admission control, and at 182b6408. They took turns, each
run on a fresh grid of 16 nodes. With only 16 supernodes there are few calls to save: scale.md has large
grids. The timed runs are short, and the last column gives their lengths. A median that is worse by over 2% is in bold.
No backup failed, and every restored sample was right.

| | Commit | MB/s | The grid's CPU s/GB | The clients' | Calls a GB | Seconds |
|---|---|---|---|---|---|---|
| `night`, 8 streams of 0.5 to 2.4 GiB: three later nights | 5139007 | 6049 (5687) | 0.78 (0.81) | 0.83 (0.84) | | 4.1 to 4.5 |
| | 182b6408 | 6255 (6112) | 0.64 (0.65) | **0.85 (0.87)** | 208 (210) | 4.0 to 4.2 |
| Their first night | 5139007 | 1070 (1016) | 6.14 (6.33) | 3.82 (3.91) | | 7.8 to 8.5 |
| | 182b6408 | 1245 (1213) | 5.39 (5.61) | 3.73 (3.93) | 1029 (1157) | 6.8 to 7.1 |
| `night`, 64 streams, 4 GiB in all: five later nights | 5139007 | 5917 (3384) | 0.80 (0.96) | 0.94 (0.96) | | 3.5 to 6.4 |
| | 182b6408 | 6063 (5944) | **0.90 (0.90)** | **1.04 (1.07)** | 651 (678) | 3.2 to 3.6 |
| Their first night | 5139007 | 1147 (784) | 6.04 (6.40) | 4.34 (4.38) | | 3.5 to 5.5 |
| | 182b6408 | 1145 (1140) | 6.08 (6.45) | 4.39 (4.64) | 2463 (2602) | 3.3 to 3.8 |
| `first-night`: 64 streams, 4 GiB in all | 5139007 | 1257 (1206) | 6.56 (6.58) | 4.59 (4.63) | | 3.4 to 3.6 |
| | 182b6408 | 1423 (1271) | 6.15 (6.65) | 4.52 (4.90) | 1128 (1129) | 3.0 to 3.4 |
| `one-stream` of 2 GiB, all new | 5139007 | 476 (467) | 10.3 (10.6) | 4.14 (4.14) | | 4.2 to 4.6 |
| | 182b6408 | 615 (573) | 6.25 (6.85) | 3.93 (4.30) | 878 (881) | 3.3 to 3.8 |
| Its later night | 5139007 | 2199 (2131) | 0.98 (0.99) | 0.80 (0.80) | | 0.9 to 1.0 |
| | 182b6408 | **2038 (1937)** | 0.61 (0.63) | 0.80 (0.81) | 104 (122) | 1.0 to 1.1 |

The grid's peak memory **rose** with 8 streams, from 879 (894) to 1273 (1291) MB, and with one, from 467 (470) to 636
(651). In the later nights of 64 it fell, from 2061 (2163) to 1770 (1797).

| Small backups, 3 s at each rate | Commit | Top rate, a second | Slowest 1% at half of it, ms |
|---|---|---|---|
| 8 clients | 5139007 | 544 (511) | 18.7 (20.6) |
| | 182b6408 | **510 (505)** | **21.2 (22.7)** |
| 64 clients | 5139007 | 2233 (2089) | 43.4 (49.0) |
| | 182b6408 | **2044 (2035)** | **48.6 (48.9)** |

A small backup makes 5.1 calls in both. [The journal](122-measuring-bases-and-bundles.md) has the commands,
and earlier runs.

## Exact and grouped placement

`scripts/bench/traces` recorded what real programs wrote night after night, and replayed it through `put` on 24 node
processes with 32 supernodes. Seven nights are kept. Each figure is one run, at 4a7ba54. Space is what the status says
is used, metadata included, against 5139007, which placed every block exactly and had no bases. Calls are those to
supernodes, for each GB of the later nights. For 5139007, a counter was added to the function that sends them.

| Trace | Space: `exact` | `grouped` | Calls: 5139007 | `exact` | `grouped` | With dated keys |
|---|--:|--:|--:|--:|--:|--:|
| 18 cloned disk images, 12 nights, in turn | 0.99 | 1.07 | | 274 | 264 | |
| The same, all at once | 0.99 | 1.03 | | 336 | 299 | |
| Their file systems, in turn | 1.00 | 1.06 | | 388 | 356 | |
| The same, all at once | 1.00 | 1.10 | | 441 | 395 | |
| PostgreSQL's folder, 30 nights, rows change at random | 1.00 | 1.00 | 4,244 | 2,829 | 347 | 364 |
| Its dump | 1.00 | 1.00 | 4,560 | 3,459 | 403 | 427 |
| The folder, when the newest rows change most | 1.00 | 1.00 | 1,540 | 992 | **252** | **248** |
| Its dump | 1.00 | 1.00 | 1,485 | 1,002 | **238** | **250** |
| Releases of a Python package, of 40 MB | 1.00 | 1.00 | 4,839 | 4,193 | | 1,021 |
| A work tree of 6 MB | 1.03 | 1.01 | 9,207 | 7,687 | | 3,709 |

The policy was [tuned](128-fewer-probes-and-even-segments.md) on traces of other seeds. These showed it 1.12
once, after which it was changed and tuned on those others again. Each grid has a salt of its own, which moves the
clones' space by up to 0.03 either way. At 86f9171 the images took 1.04 at once, and the file systems 1.07 in turn and
1.04 at once. The limits are 1.10, and 1.15 at once.

`grouped` is the default: it costs 2% of space on average, and saves a database three quarters of its calls or more
even in this small grid. The gain grows with the grid. On 240 processes with 512 supernodes, over three later nights:

| Calls a GB | Random rows: folder | dump | Newest rows: folder | dump | `night`: 3 streams of 0.5 to 1.2 GiB |
|---|--:|--:|--:|--:|--:|
| 5139007 | 17,243 | 17,926 | 5,533 | 4,692 | |
| `grouped` | 379 | 431 | 282 | 295 | 322 |
| With dated keys | 404 | 428 | 250 | 268 | 335 |

We wanted a tenth of the calls at both sizes. That is met at 240 nodes. At 24 it is met when rows change at random, and
**missed**, with a sixth, when the newest change most: such a backup makes some 50 to 80 calls in all, and the designs
that saved more of them cost the clones space.

```sh
scripts/bench/traces make uniform TRACES --seed 90211     # skewed: 90212; clones: 90214, with --nights 12
scripts/bench/traces replay TRACES/* --nodes 24 --supernodes 32     # --at-once, --dated-keys, --placement exact
```

`scripts/bench/terabyte` (182b6408) backed up a generated stream of 1 TB in 109 MiB of memory. Its second night, with
moved, inserted and deleted parts, took 87 MiB and 120 calls a GB.

## What TLS and tokens cost

`gridvault bench night --size 8GiB --nights 8` at 0762ccd, on a grid with and without `local up --insecure`: three runs
each, in turn, on the same machine. Medians, with the ranges.

| | Without | With |
|---|---|---|
| Later nights, MB/s | 7117 (6893 to 7384) | 7194 (4828 to 7214) |
| The grid's CPU s/GB in those | 0.61 (0.60 to 0.63) | 0.74 (0.73 to 0.86) |
| First night, MB/s | 1384 (1370 to 1435) | 1271 (1216 to 1272) |
| The grid's CPU s/GB in that | 4.33 (4.32 to 4.39) | 5.77 (5.76 to 6.48) |

The aim is to lose at most 5%. Later nights were within 3% in two pairs, and 30% slower in the other, for a reason that
we do not know. Five pairs at 8b60e8b had lost 7.4%, so we do not count the aim as met. **A first night is 8% slower,
and misses it.** A [record layer of our own](037-tls-overhead.md) was tried, and not kept.

## One large restore

`scripts/bench/one-restore --borg` at 0ca1406: `get` of 1 GiB from a cold cache, into a pipe to `cmp`. The host was busy
during one run.

| | MB/s | CPU s/GB | Of it, the grid |
|---|---|---|---|
| Fresh | 663 (606) | 5.08 (5.41) | 2.95 |
| Straight after 30 nights | 659 (573) | 5.61 (6.32) | 3.42 |
| The same, to a file | 769 (726) | 5.74 (5.92) | 3.41 |
| The same, with 3 nodes down | 684 (655) | 5.07 (5.64) | 3.06 |
| borg, with only the last night stored | 295 (275) | 2.67 (2.91) | |

## On disks held to a hard disk's rates

`scripts/bench/hard-disks --backups` at 30665eb: each node may make 100 writes, 100 reads and 150 MB of each a second.
There are 64 clients, with 2 GiB a night.

| | Rate | Syncs for each MiB | Reads for each MiB | Slowest 1% of backups |
|---|---|---|---|---|
| First night | 385 (345) MB/s | 1.07 (1.09) | 0 | 5.6 (6.2) s |
| Later nights | 3447 (2341) MB/s | 0.17 (0.25) | 0 | 0.67 (1.3) s |
| Small backups, top rate | 246 (228) a second | 32 (32) | 0 | 0.91 (1.0) s |
| Small backups, half of that | 110 (110) a second | 79 (93) | 0 (2.3) | 0.38 (0.70) s |

This is a throttle, not a disk. A lone sync is as quick as ever, a sync counts as two to four writes, and what the file
system writes for itself is not counted. A node [goes by how long its syncs have lately
taken](028-write-ahead-log.md), and so keeps to its journal on such a disk. In one run of the three, 12
terms ended although no node was disturbed; we have not found out why.

Restores are by `scripts/bench/hard-disks` at 0ca1406, with seeds 11 to 13, on a machine that was busy with other work.
That was before bundles. [The journal](096-one-way-to-read-a-disk.md) has how disks are read now.

| | Fresh | Straight after 30 nights | After garbage collection | Then 3 nodes down | All 64 at once |
|---|---|---|---|---|---|
| MB/s | 66 (65) | 28 (27) | 60 (59) | 49 (49) | 452 (377) |
| Reads for each MiB | 22 | 55 | 25 | 23 | 3.0 |

## Under overload

`bench overload` on separate virtual machines: 20 nodes of one core each, a coordinator,
and one machine for the clients. Each row is **one run** on a fresh grid of 32 supernodes. The nodes' cores also carry
their network, and differ in speed by up to a factor of two. At 100 IOPS a sync takes about 0.1 s. A load of 1 is 48
clients that offer 400 MB/s with fast disks, and 170 MB/s at 100 IOPS, for 10 s. A backup fails after 90 s without
progress.

The runs are of the changes that end at 5f8f9fc7, before their last rebase, with the kernel's write-back after its usual
30 s. Where a row was run twice, it gives the worse run. In brackets is e43f0f63 on the same machines. No backup failed,
no term ended, bytes were sent 1.01 times at most, and the status never said `unavailable`.

| Disks | Load | MB/s | Lookups: slowest 1%, s | Slowest small backup, s |
|---|---|--:|--:|--:|
| Fast | 0.5 | 186 | 0.05 | 0.3 |
| | 1 | 363 | 0.12 | 0.9 |
| | 4, with the clients' four cores as the limit | 587 (558) | 0.46 (0.36) | 5.2 (5.3) |
| | 5.5 and 7, from two machines | 667 | **1.43** | 9.2 |
| 100 IOPS | 0.5 | 70 | 0.05 | 1.0 |
| | 1 | 132 | 0.07 | 1.3 |
| | 4 | 286 (183) | 0.22 (0.22) | 7.4 (9.1) |

With 512 supernodes, which is 307 slots on each disk, and 192 writers that read as fast as they can:

| Disks | Load | MB/s | Times sent | Lookups: slowest 1%, s | Slowest small backup, s |
|---|---|--:|--:|--:|--:|
| 100 IOPS | 24 GiB, which takes one flush of the journal | 472 | 1.01 | 0.26 | 9.1 |
| | 6 GiB, and a node killed; three runs | 264 to 273 | 1.02 to 1.05 | **2.6 to 3.8** | 11.1 to 12.7 |
| | The same at e43f0f63 | about 40, unfinished after 100 s | | | |
| Fast | 6 GiB, and a node killed | 371 | 1.01 | 0.49 | 6.5 |

No backup failed, and only the killed node's terms ended. The runs of 6 GiB are over before a segment of the journal is
full. An earlier version kept up 339 MB/s through three flushes ([journal](135-flushing-hundreds-of-files.md)).

The seconds that a fault added to the slowest small backup, and to the whole load. These runs and those of pauses and slow
disks are later: of 2dfb3fc0, together with the changes to the store and to admission that end at ea8b9518. A fault came
after 6 s, or after 11 s at four times the load. It ended only the node's own 19 or 20 terms, bytes were sent 1.01 times,
and no backup failed.

| Disks | Fault | Load 0.5 | Load 1 | Load 4 |
|---|---|--:|--:|--:|
| Fast | None: the times themselves | 0.4; 10.7 | 0.8; 11.0 | 5.7; 29.3 |
| | Killed | 0.2; 0 | 0.1; 0.2 | 0; 0 |
| | Frozen | **5.0; 3.1** | 0.9; 0.3 | 0.3; 0.5 |
| | Cut off | 1.3; 0 | 0.9; 0 | 1.5; 0.8 |
| 100 IOPS | None: the times themselves | 1.3; 12.8 | 1.9; 13.9 | 8.2; 27.9 |
| | Killed | 1.7; 0.3 | 1.8; 0 | 1.0; 0 |
| | Frozen | **3.4**; 1.5 | 2.9; 0 | 1.1; 2.1 |
| | Cut off | 2.1; 0 | 2.2; 0 | 3.0; **4.4** |

The two freezes at half the load ran at the same moment on two grids. Each node was found down within 1.3 s, and we do
not know where the rest went. Two more runs of each added 1.2 and 1.1 s to a small backup with fast disks, 2.0 and 1.6 s
at 100 IOPS, and nothing to the load.

| Target | Measured | |
|---|---|---|
| No term ends without a fault | None in those runs, nor in 12 at 2c989a5. In two more at 2c989a5, **85 and 16** ended, and one node was silent for over 3 s. That looks like paused hosts: pausing 4 of the 20 nodes for 3 s ends 83 to 85 terms, as they are replaced and come back. Pausing all 20 ends none. | met, but for those |
| At four times the load, 90% of the best rate | It is the best rate of one machine of clients. | met |
| At four times the load, 99% of lookups within 1 s | Met in the runs above. But once the nodes' cores are saturated it is 0.5 to **1.4 s** ([journal](137-what-lookups-wait-behind.md)). | **missed** on saturated cores |
| A fault adds at most 3 s | In 19 of 22 runs. The two freezes above missed, and so did a cut at 100 IOPS, where 1.5 of the 4.4 s are the lost node's share of the work. | **missed** in 3 runs |
| A slow disk is routed around once | Under 100 s at a load of 0.75, a disk of 10 IOPS among those of 100 was replaced once, after 5 s. One of 100 IOPS among fast disks was replaced after 3 s, **given its slots back** 38 s later, and replaced again: its test writes stayed within its ration. With bursts of test writes (182b6408) it stayed away for the 77 s that we watched, in one run ([journal](133-failures-on-separate-machines.md)). | met, in one run of each |
| A large token does not starve a small one | At 2c989a5, a token with a sixteenth of the data took 0.30 as long, and 0.22 at 100 IOPS. Equal shares would give 0.12. | met |
| Hundreds of supernodes, 192 writers, one node killed | No backup fails. At 100 IOPS the failover makes lookups wait for up to 5.5 s. | met |

## The targets

Figures are from the comparisons above, at 2018640. A row that names another commit has not been measured since. The
targets for [overload](#under-overload) are in that section.

| Target | Measured | |
|---|---|---|
| `night`: `put` from a file takes at most 1/3 of borg's CPU | 1/1.88 (1/1.68) (182b6408) | **missed** (1) |
| `night`: from a pipe, 1/2.5 | 1/1.62 (1/1.55) (182b6408) | **missed** (1) |
| `night`: the grid at most 0.3 CPU s/GB | 0.64 (0.65) for large streams; 0.90 (0.90) for 64 smaller ones; 0.80 (0.94) through `put` from a pipe (182b6408) | **missed** (1) |
| `night`: at most 500 calls a GB, for streams of 512 MiB or more | 208 (210) on 16 nodes (182b6408); 322 on 240 processes, and 335 with dated keys (4a7ba54) | met |
| `night`: the wire at most 1.1 times the new compressed bytes, and 0.1% | 1.05 (1.05) times sent; 1.08 (1.08) with what is received (182b6408) | met |
| `first-night`: the grid at most 3.5 CPU s/GB | 6.15 (6.65) (182b6408) | **missed** (2) |
| `one-stream`: 10 times borg's rate | From a pipe, 7.9 (7.8) times. From a file, 10.2 (10.2) times borg's from a pipe | **missed** from a pipe (3) |
| `one-stream`: new data 1.5 times as fast as at 61067e5, the first whole grid | 615 (573) MB/s (182b6408), against 730 (716) in an earlier comparison | **missed** (3) |
| `one-stream`: 128 MiB in the client | `put` took at most 108 MiB for generated data, and [124 to 130](140-one-stream-of-new-data.md) for the first night of real files (b2ee26a0) | **missed** in one run of four |
| `restore`: no more CPU than borg | Four small ones, aged: 2.1 (2.1) times as much, or 0.88 (0.95) with borg's start-up | **missed** (4) |
| `restore`: with 3 nodes down, 70% as fast | 94% (89%) (1cce8cf); on hard disks, 81% (75%) (0ca1406) | met |
| `restore`: many aged streams from disks of 100 IOPS, twice as fast as at 5139007 | 534 against 305 MB/s for 8 streams, [on a busy machine](096-one-way-to-read-a-disk.md) and with less data than cache; not measured at this commit | **missed** (5) |
| `small`: slowest 1% under 10 syncs and 20 ms, or 22.2 to 23.1 ms | 21.2 (22.7) ms with 8 clients, at 254 a second; 48.6 (48.9) ms with 64, at 1,018 (182b6408) | met with 8, by the median; **missed** with 64 |
| `night` while garbage collection frees all that expires: 90% | 109% and 96% in two runs, but freeing only 82% and 87% of what expired (86f9171) | the rate is met; keeping up is **missed** (8) |
| While a node is rebuilt: 90%, at a quarter of the idle pace | 99% (91%), at 0.60 (0.54) (dbe08a9) | met |
| While the grid grows by a sixth: the same | 92% (88%), at 0.80 (0.75) (dbe08a9) | met by the median |
| A node killed, frozen or cut off: no backup fails, or stalls for 3 s | None failed, and the longest stall was 2.1 s, in the one run of three that ended in time: [see below](#when-a-node-fails) (056b79e) | met on a small grid; **missed** with the coordinator cut off too, and [on slow disks under load](#under-overload) (6) |
| Disk after collection: 1.42 times the live compressed bytes | 1.42 (1.42), with 0.7 GB live (056b79e) | met, barely |
| Memory: 64 bytes a block | 62 at rest, and 78 while scrubbing, with 200 million blocks (as of 917605f and 95fef61) | met at rest; **missed** at work (7) |
| Memory: an idle node under 40 MiB | The largest of 16 had 30.6 MiB, 8 s after two nights of 1 GiB, in one run (86f9171) | met |
| `night`: the rate a node at 240 nodes 85% of that at 24, and at 1,000 75% | 61% at 240, in one run (15d4f7e6), and 86% at 120 (ae097b90). Before bases and bundles, 39% and 23% (4cb7f0f) | **missed** |

The rows on collection, repair, growth and disk come from
`scripts/bench/disturb --scale 0.25 --scenarios collection repair expansion space`. No backup failed, every byte came
back right, and every grid settled.

### When a node fails

This table is history: it was taken before the [present failure detector](099-one-failure-detector.md).
[Under overload](#under-overload) has later figures.

`scripts/bench/disturb --scenarios failover --seconds 4 --scale 0.5`: 16 nodes and three coordinators under `bench
night`. Every node is the gateway of some clients. Each cell is the longest that any call waited, in seconds. At 056b79e
one run took 162 s, and **the other two were cut short at our limit of 225 s,** before they had printed anything. So the
three runs of an earlier commit stand beside it. The limit was too short: when the script strikes the same node time
after time, it waits out a probation that doubles, and two such runs took 234 and 238 s. Those two ran at once on a
shared machine, at `--scale 0.25`, and are not in the table. No backup failed in them; one freeze stalled for **3.7 s**,
and nothing else for over 2.6.

| | 056b79e, one run | 0c202c7 |
|---|---|---|
| A node that leads is killed | 0.30 | 0.39 (0.45) |
| It is frozen | 1.53 | 1.53 (1.53) |
| All its packets are dropped | 1.24 | 1.53 (1.54) |
| Only those that it sends | 1.48 | 1.52 (1.54) |
| Only those that it receives | 1.99 | 2.13 (2.14) |
| Only clients reach it | 2.06 | 2.04 (2.14) |
| Only clients and coordinators reach it | 2.08 | 2.05 (2.07) |
| The active coordinator is killed | 0.22 | 0.21 (0.23) |
| It is frozen | 0.20 | 0.16 (0.16) |
| All its packets are dropped | 0.25 | 0.22 (0.33) |
| It and a node are cut off together | **3.47** | 2.43 (2.52) |

Where clients still reach the node, a night of 0.6 s took up to 3.4 s at 0c202c7, though no one call waited that long.

### What bounds the misses

1. **The client's own work, and the new bytes.** Through a pipe, the floor alone is 1.07 of the 1.7 s that the target
   allows. The grid's share is no less than what the new bytes cost at the first night's price, which is about 0.4 s a
   GB, and so more than the whole target. [Bases](107-following-a-base.md) and
   [bundles](108-which-leaves-are-bundled.md) removed most calls. On 16 nodes that saves the grid a fifth
   for large streams and over a third for a lone one. Small streams cost it an eighth more.
   The rest goes with the number of messages. Tried: [two rules for batching writes on a common tick, another allocator
   and other build settings](143-the-grids-cost-in-a-later-night.md).
   Of the client's share, [seven tenths](139-freeing-unchanged-leaves-early.md) are reading, cutting, hashing
   and compressing.
2. **Three sockets for each byte,** with [TLS](037-tls-overhead.md) on each, and 12 files. Tried: [three ways
   to append](028-write-ahead-log.md); [sending bundles straight to their leaders, a prewritten journal and
   direct writes](097-the-grids-cost-for-a-new-byte.md).
3. **One stream is cut in order,** and has a window of 36 MiB. Tried: [a faster
   chunker](002-content-defined-chunking.md); [two ways to share the cutter, and a pipe that is left to
   fill](036-client-request-batching.md); and [a second pipe, and reading a file on several
   cores](049-put-command-performance.md). New data is held back by the window, then by the gateway's thread,
   and [without either reaches 800 to 930 MB/s](140-one-stream-of-new-data.md).
4. **Two network hops with TLS, and nine disks for each block.** The client alone costs over four fifths of what borg
   does. Tried: [one request a disk](038-restore-cpu.md), which cut the grid's share to a third; [reading
   past the kernel's cache, huge pages, and larger batches](054-restore-direct-io-and-read-ahead.md). By
   [our estimate](141-the-bound-on-a-restore.md), even a client that read from the peers would miss.
5. **Seeks.** Each night adds more places to a stream. A bundle keeps one night's neighbours together, and a restore
   [reads ahead by a disk's share of one](096-one-way-to-read-a-disk.md).
6. **A frozen node takes time to notice,** and a new leader must read its entries: 2.1 s for 20 million blocks, and 3.3
   s while all nodes scrub, which misses.
7. **Freed memory,** which a node keeps until it is idle. Tried: [three indexes](041-deduplication-index.md),
   and [three allocators](013-memory-allocator.md).
8. **We do not know.** It was met by the median at 6a08ddf, before the last fixes for safety. [The
   journal](066-performance-regression-check.md) has the runs.
