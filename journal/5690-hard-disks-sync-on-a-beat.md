# 5690. Hard disks sync on a beat

**Problem.** A disk synced whenever a batch waited. In a simulated night that took 6.4 arm seconds a GB of 10.3, nearly all for seeks. A backup's batches go to different supernodes,
so only different backups can share a sync.

## When to wait

| Rule | Verdict |
|---|---|
| Every hard disk rests 40 ms between syncs | It halves the journal's time, simulated. But each batch of a lone client would wait too, and gain nothing. |
| A disk saves up syncs while it is idle | It spares one backup, but not a client that makes many in a row. Not built. |
| Rest by the size of recent groups | Eight clients that wait for their answers look like a night of thousands. Not built. |
| **Wait only while over eight tokens have written through the node in 10 s** | A lone client, and many threads with one token, never wait. |

So a fleet that shares one token gains nothing. Nor does a disk that syncs quickly wait, nor a full batch, a fence or a term's first batch.

## How to wait

At first each disk rested 120 ms after its own last sync (55388c21). That was a mistake. A batch waited for the worst phase of twelve, and the next proposal waited for that batch, so each step
of a commit took two rests. A commit took 1.3 s, simulated, and 1.65 s on separate machines. Busy clients' backups follow each other, so 240 simulated disks did only 106 to 110 MB/s of 118.

Now leaders send on a beat of the wall clock, and disks sync a quarter of a beat later. No rule changes, and the clock decides only when to act.

These are single simulated runs of 60 s on 32 disks, at 118 MB/s a disk. Each bore its offer. Arm seconds are for a GB.

| Beat, ms | Commit: typical, slowest 1%, s | The journal's arm s | All arm s |
|---|--:|--:|--:|
| 192 | 1.18, 1.97 | 0.8 | 3.1 |
| 128 | 0.80, 1.28 | 1.0 | 3.3 |
| 96 | 0.61, 1.05 | 1.2 | 3.5 |
| **64** | **0.46, 1.02** | **1.5** | **3.8** |
| 128, with clocks up to a second apart | 1.21, 1.99 | 1.0 | 3.3 |
| 64, the same | 0.69, 1.16 | 1.6 | 4.0 |

**The choice is 64 ms.** An arm has 8.5 s for each GB at that rate, so it has room. The five seconds of a stall have none, since a failover must fit in beside a commit.

**Cost.** Among a crowd, a small write takes a beat or two, where it took a sync. The time that a batch waits at a disk counts as the clients', so background work sees a busier disk than there is.

## Containers

A hard disk wrote each container back at every MiB, which took longer for the seek than for the bytes. It now does so at every 4 MiB, unless it writes to over 64 files. By itself that took the
fragments from 0.98 to 0.65 arm s a GB, simulated, and a commit no longer. The bytes wait in the kernel's cache, so a node needs no more memory. No test keeps this gain.

The model had to learn of it: a container's tail had stood for 26 MB, and nothing was written back before a flush. A log's tail still stands for a quarter of a real one, so its 0.3 arm s are too many.

## What was left

- **The empty batch after a root** stays (R7). On a beat it takes no sync of its own, and a proposal that comes before the next beat takes its place.
- **Answering a job's report before it is durable** would break R2, and no backup waits for that of a running job.
- **Asking nine peers first,** for confirmations and clocks, saves a quarter of some 900 calls a GB. By estimate that is under 1% of the packets.

**2.2 arm seconds a GB are not reached.** Of the 3.8, the journal has 1.5, checkpoints 0.9, fragments 0.6, logs 0.3, the file system's commits 0.3 and lookups 0.2. The journal's bytes
alone take 0.4. Fewer of its seeks mean longer commits, by the table, as long as a commit is some six steps in a row.

**Tests.** `a_crowd_shares_the_syncs_of_a_hard_disk` and `neither_a_few_clients_nor_a_quick_disk_wait_for_a_rest`.
