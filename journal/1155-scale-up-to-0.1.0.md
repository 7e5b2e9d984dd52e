# 1155. Scale, as measured up to 0.1.0

docs/scale.md as it stood at 128ae735, with the runs before bases and bundles.

Gridvault is meant for 240 nodes and 12,000 clients, and at a stretch for 1,000 nodes. This page says how far that has
been shown. Everything was measured except [the sizing model](#a-sizing-model), which is arithmetic. None of it is of
the latest code, so each figure names its commit. Where the run's own commit was not noted, *as of* names the one that
recorded the figure. `scripts/bench/plot` draws the figures from the tables in [scale/](../docs/scale).

| Goal | Result |
|---|---|
| 240 processes and 12,000 streams on one machine; the simulator at 1,000 nodes | Met |
| The full night on 240 machines, with growth, garbage collection and node failures, keeps every promise | Met, with little data and long stalls |
| The rate a node at 240 is 85% of that at 24 | **Missed: 61%** for `night`, and 62% for `first-night`, in one run that has not been repeated. At 120 nodes: 86% and 88% |
| `night` at 240 is 2.5 times as fast as at 5139007 | Met in one run: 2.5 |
| 1,000 nodes keep 70% of it, and survive a failure | **Missed: 23%**, at two nodes to a core. No backup failed when a node was killed, but some waited for over a minute |
| No backup stalls for 3 s while the grid grows and nodes die | Met on one machine: 1.3 s at worst. **Missed** on 240 saturated ones: 12.8 s, before the same fixes |

## With bases and bundles

240 virtual machines of one core ran as one grid, and then as ten grids of 24, with TLS and tokens. For every 4 nodes, one
`gridvault bench night --clients 3 --size 1536MiB --unmetered` ran on 20 other machines of 6 cores: first its first
night, and then later nights for 15 s. Each row is **one run**. No backup failed, and each bench restored and compared its
largest.

| | `night`, MB/s a node | Calls a GB | Nodes' machines, CPU s a GB | Their load: mean, busiest | `first-night`, MB/s a node |
|---|--:|--:|--:|--:|--:|
| 24 nodes, 15d4f7e6 | 192 | 307 | 2.8 | 54%, 94% | 26.8 |
| 240 nodes, 15d4f7e6 | 118 | 380 | 4.8 | 56%, 99% | 16.7 |
| 240 nodes, 5139007 | 46 | | 14.0 | 65%, 97% | 9.8 |

The busiest client's machine was 64% busy.

`scripts/bench/curve` has since run the same load on 120 such machines, as one grid and as five of 24 in turn. The code
was ae097b90, with counters. Later nights are two runs of 13 s on the same grids, and the first night is one run. No
backup failed, and the busiest client's machine was 50% busy.

| | `night`, MB/s a node | Calls a GB | Nodes' machines, CPU s a GB | Their load: mean, busiest | First night, MB/s a node |
|---|--:|--:|--:|--:|--:|
| 24 nodes | 266, 261 | 347, 360 | 1.9, 1.9 | 50%, 96% | 25.0 |
| 120 nodes | 229, 225 | 424, 465 | 2.2, 2.3 | 52%, 93% | 21.9 |

A GB costs a fifth more at 120 because shared leaves and pointer blocks, which go by their own hashes, no longer share
calls and batches. The busiest machines are the gateways of several streams, in grids of either size. Four remedies
[gained under 5% each](149-a-large-grid-on-120-machines.md), and none was kept.

**That does not explain the fall to 61% at 240.** We suspect the machines' network. That run had 270 machines in all,
and beyond 256 this network delays the first packet between two machines that have been quiet for half a minute, by up
to seconds. In a grid of 240 most pairs begin a run so. This is **untested**: the machines for a second run could not be
had. Until there is one, the miss stands.

## From 24 to 240 machines, before bases

Each node had a virtual machine with **one core**, and TLS and tokens were on. The machines' network runs through
tunnels on those same cores, and for the same work one machine was 2.5 times as busy as another. So the rates are far
below a real server's, and a packet costs far more than it should. Another set of such machines was over twice as fast,
so compare only within a table.

For every 4 nodes, one `gridvault bench night` or `first-night` ran with `--clients 24 --size 512MiB`, on 15 other
machines of 8 cores. The rate of `night` is over 7 s of later nights, and that of `first-night` is until the last backup
ended. All sizes ran on the same 240 machines: as one grid, or as two of 96 and two of 24 at once, whose mean is given.
*Before* is 8b60e8b. *After* is [4cb7f0f](053-network-overhead-and-relays.md), as it stood before it was
rebased, with counters added and `--unmetered`. Each figure is one run on a new grid, and the two took turns.
[rates.csv](../docs/scale/rates.csv) has the rest.

![The rate a node, and the CPU time and packets of a GB](../docs/scale/rates.svg)

| MB/s a node | `night`, before | After | `first-night`, before | After |
|---|---|---|---|---|
| 24 nodes | 66, 68 | 85, 81, 82 | 15.1, 14.4 | 12.9, 11.7, 14.5 |
| 96 | 32, 35 | 45, 48, 49 | 9.1, 9.3 | 9.2, 9.3, 9.3 |
| 240 | 12, 17 | 32, 28, 33 | 3.6 | 8.3, 6.7, 7.3 |
| 240 against 24, by the medians | 21% | **39%** | 24% | **57%** |

No backup failed, and each bench restored and compared its largest. But in the three runs of `night` at 240, 7, 5 and 3
of the 60 benches had not reported when their time was up. They count as nothing, so those rates are up to a ninth too
low. `first-night` at 24 has lost a tenth, which flatters its ratio; we do not know whether that is noise. One run of
`night` at 240 is left out on each side (19 before, 4 after), since its first night had been cut short.

The clients were not the limit: the busiest used 35 to 61% of its CPU. The nodes' machines used 60 to 70% on average at
every size, the busiest 90 to 100%, and every stream waits for that one. Ten grids of 24 at once were as fast as one
alone (84 against 80), so the machines do not slow each other.

**Why it misses.** A machine's time now follows its packets, at 0.45 to 0.6 ms each, and a large grid sends more of
them.

| For each GB, after, by the medians | `night` at 24 | 96 | 240 | `first-night` at 24 | 96 | 240 |
|---|---|---|---|---|---|---|
| Calls with queries | 2,500 | 2,800 | 5,600 | 3,800 | 3,900 | 5,800 |
| Calls with writes | 860 | 1,400 | 2,100 | 5,800 | 6,800 | 8,800 |
| Appends | 1,900 | 3,400 | 4,000 | 4,600 | 8,700 | 8,200 |
| Packets | 18,000 | 29,000 | 44,000 | 87,000 | 120,000 | 146,000 |
| Packets before | 24,000 | 59,000 | 149,000 | 93,000 | 203,000 | 628,000 |
| CPU s of the machines | 8.0 | 13.9 | 21.9 | 51 | 69 | 83 |
| Of that, in the nodes' processes | 2.3 | 4.4 | 6.7 | 13.8 | 19.9 | 23.4 |

Half of the packets before were keep-alive probes and their answers, and those are gone. What is left is that a client
asks about some tens of blocks at a time, each of which belongs to another leader. In these runs, from 80 nodes on, such
requests went in bundles through [a square of neighbours](053-network-overhead-and-relays.md), but two legs
with few blocks on each are still twice the calls of a small grid. And a slower grid has thinner batches, which slows it
further. To reach 80%, a later night would have to ask about far fewer blocks.

**The relay has since been removed**, so the figures at 96 and 240 are not those of the present code. On
one machine it halved the rate of later nights at 96 nodes. At 240 on separate machines, the one run without it (as of
0c202c7) made 34 MB/s a node, or 40% of 84.

## The full night

This is the job that the grid is designed for, with all its disturbances but little of its data. It was run before the
changes above and those to the detection of failures, and not again.

There were 240 faster machines of the same kind, and three with etcd and a coordinator. One sharded `bench night` ran
12,000 clients, which all begin each night at the same moment, with 24 GiB between them. So a backup is 2 MiB on
average, not 33 GB, and the rates are those of small backups. `gridvault-faults load` ran beside it, and an epoch lasted
15 s.

Then 40 nodes joined, four on each of ten clients' machines, and the coordinators were restarted with more slots a node.
The budget was held at 1 MiB/s until 200 supernodes were half-split. At that moment two nodes lost power and a third was
killed. One of them came back, and the others were rebuilt.

![Nodes, supernodes, epochs and the rate through the second run](../docs/scale/tallgrass.svg)

| | First run (about df373f4) | Second, after [two fixes](044-adaptive-timeouts.md) (ba7a5ea) |
|---|---|---|
| The checker's verdict | Every promise kept, in 43,722 entries | Every promise kept, in 45,227 |
| Backups; failed; restored and compared | 168,000; 0; 252 | 228,000; 0; 252 |
| Later nights | 2.0 GB/s | 2.5 GB/s |
| Longest stall: in the first night, at the deaths, in any later night | 30, 15 and 15.5 s | 16, 4.2 and 12.8 s |
| Supernodes half-split at the deaths; supernodes before and after | 200; 256 and 493 | 207; 256 and 489 |
| Epochs opened during the nights | 2 | 9 |
| Healthy and settled, after the last night | 115 s | 60 s |

The second run is drawn. Its status was asked of a gateway, which then gave each node a second to answer, so the deep
dips in "up" are late answers and not deaths.

**A saturated grid is the weak point.** Answers come late, late nodes are replaced, and clients send everything again.
Timeouts now grow when answers are late all over the grid, and [that helps](044-adaptive-timeouts.md),
but only after the first late answers have come. In the first seconds of a night that is far more than the grid can
take, nodes are still given up wrongly. Spread the start of backups, or give the nodes the cores and the network for the
peak.

## 1,000 nodes

The code is that of *after*, [above](#from-24-to-240-machines-before-bases) (4cb7f0f), with **two nodes to each of 500 one-core
machines**. More could not be started within the time and the cost that we had. 250 benches ran
`night --clients 24 --size 512MiB --nights 5 --unmetered` on 22 machines of 8 cores, and one node was killed after two
minutes. It is set beside ten grids of 24, also at two nodes to a core. One run of each:

| | 24 nodes | 1,000 nodes |
|---|---|---|
| Later nights, MB/s a node | 44 | 10.4 in the 22 s before the kill (**23%**), and 7.5 in the 20 s after |
| The first night, MB/s a node | 5.9 | 1.4 (**23%**): 134 GB in 97 s |
| Times that its bytes were sent | 1.5 | 3.1 |
| Longest stall: first night, later nights | 22 s, 5.7 s | 88 s, 29 s |
| Backups; failed; restored and compared | 10,248; 0; 120 | 30,000; 0; 250 |
| The nodes' machines; the busiest client | 77 to 80% busy; 56% | Mostly 65 to 93%; 82% |

The grid survived, and the coordinator took 0.85 of a core. But it ended 2,543 terms in four minutes, and 20 times gave
up a node that was alive. The last status, two minutes after the kill, met one of those and said "degraded" and "not
taking writes". We did not see it settle. A run before this one was stopped too soon for most of its benches to end.

**Why it used to collapse.** The code of *before* (8b60e8b), with counters, was given the same first night for 70 s.
Every machine was at 100%, and hardly a batch was written. Each came to send 6,300 packets a second, of which 2,500 were
keep-alive probes, and as many must have been their answers. For every five connections that were opened, about two
failed. Nodes were given up 948 times, and 10,500 terms were ended. Now there are no probes, and a machine opens one to
five connections a second once the backups have begun.

**Why it still misses.** A later night takes 73,000 packets a GB against 23,000: each node relays through 62 neighbours,
among whom little is left to bundle. In the first night, all 6,000 streams send their windows at once, which is more
than the grid can store in a minute. We think that the bytes went three times because a client gave up its first attempt
after 15 s. It [now waits a minute](058-client-timeouts-and-retries.md), which we have not tried at this
size. Restores, listings and `status` are not relayed, and still connect to every node: the 250 restores took up to
67 s.

## One machine, and the simulator

`scripts/bench/disturb --scenarios crowd --scale 0.5` runs 240 node processes and 12,000 streams of 1 MiB on average on
32 cores. In one run, at 4bd53aa, none of 36,000 backups failed, and 601 were restored and compared. The three nights
took 320, 946 and 715 MB/s, with the machine's cores as the limit and waits of up to 12 s. A node peaked at 39 MiB. The
only new terms were the 13 for the node that was killed.

`scripts/bench/disturb --scenarios upheaval --scale 0.4` grows 24 nodes to 64 while collection runs, and kills three of
them with 147 to 166 supernodes half-split. On an idle machine the longest stall was 1.28, 0.88 and 1.19 s (5757e21).
Before [three waits were removed](051-write-stalls-during-expansion.md) it was 3.25 and 1.95 s there, with a
third run stopped unfinished (e2dec18), and 5.9 s on a busy machine.

The rest of this section is as of 1c96372. `gridvault-sim --seed 1 --nodes 1000` passes, in 7 minutes. With 4,096
supernodes on 240 nodes it had passed growth and failures when we stopped it, after 40 minutes.

Idle, each of 240 nodes takes 0.13% of a core, 21 MiB, 4 threads and 64 files and sockets. Their coordinator takes 6%.

## What grows with the grid

No grid of 1,000 nodes and 16,384 supernodes has been run: the simulator needs over 14 GB for one. So the figures for
that size come from three sources. *Counted* ones are the simulator's, at 120 nodes and 2,048 supernodes
(`gridvault-sim --seed 1 --nodes 120 --slots-per-node 200`), multiplied by 8. *Timed* ones are CPU times, medians of
three runs of `cargo run --release -p gridvault-coordinator --example map_cost -- 960 12 16384`. The rest is
*arithmetic*. *Before* is a636250.

| What | How often | Before | Now | Source |
|---|---|---|---|---|
| A page of a listing | `ls`, `expire`, S3's listings | 213,000 calls in 256 waves, 4 MB | [2,000 calls](116-listing-by-node.md) in 32 waves, 3.4 MB | Counted |
| An S3 multipart completion | Each large object | One listing | No listing, unless its part numbers have a gap | |
| The coordinator's scans in one step | Without end during backups; two steps or more in a failover | 0.44 s | [0.25 s](117-the-coordinators-scans.md) | Timed |
| The same in a grid that is 90% full, with one disk in 100 full | | **12.6 s** | 0.31 s | Timed |
| Choosing the stand-ins for a dead node | Twice in its failover | 0.42 s | 0.12 s | Timed |
| The same while a drained node is still in the map | | **9.7 s** | 0.12 s | Timed |
| `status`: its calls | On demand | 1,000 calls, of 1.6 MB in an empty grid and 6 MB in an old one | The same | Counted, and the example |
| `status`: computing it | On demand, and each scrape of the coordinator's metrics | 1.2 s | 0.41 s | Timed |
| `status`: its JSON | On demand | 10 MB | The same | Arithmetic |
| Heartbeats | Always | 5,000 a second, of 6 kB: 30 MB/s, and 8% of a core to decode | The same | Timed |
| Writing the map to the registry | Each change, a few times a second at most | 1,049 kB of a map of 5.5 MB, and 40 ms. etcd refused a map of over 1.5 MiB. | The same, and 16 ms in etcd. [A larger map is cut into parts](148-a-map-of-any-size-in-etcd.md). | Timed |
| Sending the change to the nodes | The same | 69 kB to each when a node dies | The same | Timed |
| A round's pulls | Each full level of a round | 16 million, or 16,000 of under 1 kB for each node | The same | Arithmetic |
| A new leader reads its entries | Each leader of a node that dies | Writes stop for **4.8 s**, with 12 million blocks on disks of 150 MB/s | [1.8 to 2.1 s](147-a-new-leader-loads-from-all-peers.md) | Measured on 16 nodes |

At 240 nodes of 4 disks and 4,096 supernodes, a step's scans take 36 ms, the stand-ins 16 ms and a status 44 ms. The map
has 1.3 MB, and takes 184 kB in the registry.

**What is left**, the worst first, each with its likely cure. None of these cures has been built.

1. **The coordinator still scans every slot in each step,** and the table leaves out some lesser scans. We estimate that
   this adds a second to a failover at 1,000 nodes. It could keep an index from disks to supernodes, and look only at
   those whose reports or disks have changed.
2. **A listing still asks every node,** since keys are spread by their hashes. So does each S3 request to a bucket that
   was never made with `CreateBucket`, and each overwrite in a bucket whose versioning is suspended. Only an index that
   is partitioned by ranges of keys would end that, and a root and its entry in that index would have to be written
   atomically.
3. **Each change writes the whole map.** The coordinator has etcd drop its history after every 16 MiB, so that does not
   fill it. A log of deltas would make each write as small as its change.
4. **Heartbeats repeat every leader's survey,** which is most of their bytes. A node could send only what has changed.
5. **A round's pulls** are spread over all nodes, and no backup waits for them. One pull for all of a node's leaders
   would make them a million.
6. **`status` asks every node** so that nothing older than the call can make a grid
   [healthy](052-status-under-overload.md). That costs as much as a fifth of a second of heartbeats, and
   needs no cure.

## A sizing model

**Extrapolated.** No hard disk was measured here, and none of these grids took more than 135 GB a night. The grid is 240
nodes of 20 TB, 83% full: 3 PB in 4,096 supernodes.

| | From | Needs, on each node |
|---|---|---|
| 400 TB in 8 hours | 58 MB/s a node, at the 6.7 CPU s/GB and 44,000 packets of the slow machines above | 0.4 of such a core, and 2,600 packets a second. With their tunnels they needed 1.3 cores, and so did half of this. |
| 400 TB in 1 hour | 463 MB/s a node | 3.1 such cores, and 20,000 packets a second. Fewer in truth, since batches and bundles fill. |
| 20 TB of it new, and halved by compression | It goes to a gateway, through a neighbour to a leader, and erasure coded to the peers | In 8 hours: 6 MB/s received, and 2 MB/s written |
| 10 or 50 billion blocks | 62 bytes a block at rest, and 78 while busy (below) | 2.6 to 3.3 GB of memory, or 13 to 16 |
| A garbage collection round | A full level is a pull for each supernode and node | 4,100 pulls sent in each such level |
| A dead node's 16.6 TB | It had 205 slots of 81 GB. A byte costs its new owner 10 of the budget, and its sources 9 between them. | 1.4 TB of budget: 1.9 hours at the usual 200 MiB/s, or 5.7 during backups, when a third of it is left |

A rebuild within an hour takes `gridvault budget 400MiB` on an idle grid. Each node then reads about 175 MB/s and writes
25, in long runs, which four hard disks should manage.

## Many blocks: memory, failover and splits

`scripts/bench/many-blocks DIR BLOCKS SLOTS_PER_NODE STEP...` runs 16 real node processes on one machine, with leaves of
9 bytes, which take as much of the index as any others. [The journal](041-deduplication-index.md) has the
design.

**How these were taken.** The figures are as of 917605f and 95fef61, unless they name another commit. The disks were
folders in memory (tmpfs), so no figure here includes a disk's time. The machine had 32 cores and a load of 50 to 120
from other work, so the times are pessimistic otherwise. The grids of 20 and 200 million blocks were *planted*: a tool
laid their containers and checkpoints on the stopped grid's disks, with a leader's own code, and gave the 12 copies of
each checkpoint one file. Written through the gateways they would take 240 GB. The largest grid that was written that
way had 4.3 million. The budget was 4 GiB/s.

| 200,288,752 blocks in 16 supernodes | Resident, all processes | Bytes a block |
|---|---|---|
| Empty | 376 MB | |
| At rest: the budget cut to 1 MiB/s, so that the scrub mostly waits; three samples | 12,372 to 12,419 MB | **61.8 to 62.0** |
| Just after a start, and scrubbing as fast as it can | 15,660 MB | 78.2 |
| The same two, while a scrub still did three containers at once (at rest: 1 KiB/s) | 14,342 and 17,790 MB | 71.6 and 88.8 |

A grid of 20 million had 97 bytes a block while it scrubbed, before that change, of which 18 were the empty processes.

So the target of 64 is met at rest, and missed while nodes are busy: they keep freed memory until they fall idle. A
round spills to disk beyond 64 MiB a node; none was
run at this size. The grid took writes 4.2 and 5.1 s after its processes were started. 4,160,000 queries, half of them
for stored blocks, were answered rightly, and 6,400 blocks were read back and verified.

| The longest that a client waited for a write and a query | |
|---|---|
| The leader of 20.3 million blocks is killed (`kill -9`), three times | **2.07, 1.94, 1.90 s** |
| It returns, and takes its slot back | 0.44, 0.18, 0.22 s |
| That supernode splits into four | 3.29 s |
| A leader of 12.5 million is killed in the grid of 200 million, while all 16 nodes scrub | 3.29 s |
| A leader of 270,000 is killed, in a grid of 4.3 million | 0.72 s |
| `gc` counts all of those 4.3 million | 0.62 s |
| Their 16 supernodes split into 34 | 3.34 s |

A failover waits for the new leader to read its entries, and for the stand-in to copy the log, but for no copy of the
checkpoint. The log was nearly empty in these runs; at its longest, 1/128 of the checkpoint, replaying it should add
0.8 s. A leader that hangs is noticed later than one that is killed. On a hard disk, 1.1 GB of entries would take over 5 s
to read, so a leader now [loads them from all its peers at once](147-a-new-leader-loads-from-all-peers.md).
**That needs a network that is much faster than a disk.**

A split copies nothing, but each child counts its blocks by container before it takes a write. In the runs above that
took one core. It now takes up to 16: 0.2 s instead of 2.2 for 20 million, in the example `index_cost` (1f92d2d). An
advance after a first night [no longer looks at every block](051-write-stalls-during-expansion.md), and takes
2 ms. The table has not been taken again.

A round should cost what has changed, and not what is stored. With the same change, one in the example `round_cost` took
1.10 to 1.69 s in a grid of 2.6 million blocks and 2.10 to 2.39 s in one of 21.5 million, on the busy machine: 1.4 times
by the medians, and 2.2 by the extremes. That is too noisy to settle whether the ratio is under 2.
