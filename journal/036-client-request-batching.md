# Request batching and CPU in the client

*2027-01-04*

> **Partly overturned.** A second pipe is used after all, a file is read on several cores, and a client waits longer for
> a block that another has announced ([049](049-put-command-performance.md)). The BLAKE3 driver is gone
> ([095](095-removing-regrouping-and-the-relay.md)).

## The problem

A later night cost the client 1.07 to 1.37 CPU s per GB, against a floor of about 0.7, and the grid over 3. The grid's
share followed the number of calls and of durable batches: each 4 MiB that had changed made two queries and two writes,
and each of those reached several supernodes. In the client's profile, threads waking one another took as much as
hashing. The wire carried 1.16 to 1.20 times the new compressed bytes.

## What was changed

Figures in this section are from a machine with a load of 30 to 150 on its 32 cores, so only CPU times and counts mean
much.

**Waves and the outbox** (9f99979). Queries go for a third of the window at once, and missing leaves wait until they
fill a write; pointer blocks ride along. Against the same grid, `bench night --size 2GiB`:

| Clients | Grid's CPU s/GB | Syncs in three nights | Clients' CPU s/GB |
|---|---|---|---|
| 8 | 3.53 to 1.16 | 19,389 to 3,497 | 0.86 to 0.71 |
| 64 | 2.75 to 1.66 | 12,348 to 5,925 | 0.88 to 0.78 |

Streams of 32 MiB gain less, since their last steps (leaves, each height of pointer blocks, the root) cannot be merged.
The cost: data from a slow source is stored up to a second later. And a block is now let go once it is written, where it
was kept until its parent was: a backup that sleeps until such a block is collected fails, as it did for its other
blocks.

**The cutter is passed from job to job** (the same commit). Six jobs of 1 MiB used to sleep on its lock. Now a job of
4 MiB starts the next, and `put` has one thread for all the rest. For 1.5 GB from a file the waits fell from about
10,000 to 1,200, and the CPU from 1.9 to 2.0 s to 1.5 to 1.6. A put of 3 KB fell from 23 to 12 ms of CPU, with its
shell: it had started 32 threads. Buffers are huge pages, used again; the bench now reads through the same ones as
`put`. The cost is memory: a later night takes 70 to 90 MB where it took 40 to 60.

**BLAKE3 in full passes** (0d375c6): 0.227 to 0.194 s per GB for leaves of 32 to 96 KiB in cache, with AVX-512. The
guess was a third; it is a seventh. It rests on a module of the `blake3` crate that is not stable, so the version is
pinned.

**The end of a stream is not cut** (27e0bc0). The chunker used to cut whatever was over 32 KiB, so a backup of 40 KiB
was two leaves and a pointer block, in two durable steps before its root. Now up to 96 KiB is one leaf. A change in the
last 96 KiB of a stream may store that much again, rather than a part of it.

**Claims** (ba24405). All the excess on the wire was one thing: clients that find the same update at the same moment all
hear "missing". Now a leader remembers for a second or two what it has called missing, and later askers put those leaves
off.

| Clients | Sent over new compressed bytes: before | with waves | with claims |
|---|---|---|---|
| 8 | 1.16 | 1.22 | 1.05 |
| 64 | 1.17 | 1.13 | 1.04 |

It costs such a client one more query, and one more write if the claimant was too slow. A leader that holds the second
asker's query until the block arrives was weighed on paper and dropped: two clients can each wait for the other.

**A pipe is left to fill** (072e329). `tar` writes 10 KiB at a time, and woke the reader for each. In a bare reader of
the Linux tree's tar, a pause of 0.3 ms after a short read took the waits from 100,000 to 5,400, its CPU from 0.7 to
0.45 s, and `tar`'s own from over 2.0 to 1.85. Splicing into a second pipe, to hold the first one's lock for less,
gained nothing.

That was a mistake for fast writers: on an idle machine a later night from a pipe had become slower, 1.5 s where it was
1.2. They fill the pipe while the reader pauses, or cuts and wakes the next job. Since bf87f55 a pipe has a thread that
only reads, and pauses only after two little reads in a row. The last blocks of a tree are written promptly.

## On an idle machine

32 cores, 16 local nodes; median (worst) of three, in turn. "Before" is d4f8d98. "After" is bf62370, which also has TLS
and the grid's new write path, so the grid's figures are not this work's alone. Later nights of
`bench night --size 2GiB`:

| Clients | | Clients' CPU s/GB | With the data's | Grid's | MB/s | Slowest 1%, s/GB | Sent / new compressed |
|---|---|---|---|---|---|---|---|
| 8 | before | 1.09 (1.13) | 1.41 | 2.23 (2.46) | 3911 (3633) | 2.2 (2.2) | 1.23 (1.23) |
| | after | 0.91 (0.94) | 1.10 | 0.92 (0.99) | 4737 (4555) | 2.6 (2.8) | 1.04 (1.04) |
| 64 | before | 1.08 (1.12) | 1.41 | 2.02 (2.03) | 5284 (4841) | 21.5 (25.5) | 1.19 (1.21) |
| | after | 1.08 (1.12) | 1.33 | 1.18 (1.28) | 4306 (4126) | 33.8 (36.5) | 1.05 (1.05) |

Page faults used to be counted as the cost of making the data, hence the second column. With 64 streams of 32 MiB the
client gains little, the bench takes twice the memory, and a night is slower: it is mostly the steps at its end, which
now wait to be merged.

One stream of 1.5 GB through `put`, in seconds. "After" is bf87f55 here, from a later run in which borg took its turns
too.

| | Before | CPU | After | CPU | Peak MB | borg, from the pipe |
|---|---|---|---|---|---|---|
| First night, pipe | 2.75 (2.81) | 8.0 | 2.72 (2.85) | 6.7 | 113 | |
| Later night, pipe | 1.23 (2.15) | 2.3 | 0.99 (1.01) | 1.9 | 98 | 6.74 (6.59) |
| Later night, file | 0.86 (1.01) | 1.9 | 0.87 (0.90) | 1.4 | 91 | |

That is 6.7 to 7.1 times borg's rate from a pipe and 7.5 to 9.4 from a file: **the target of 8 is missed**. From a pipe,
the writer bounds it: on the busy machine a bare reader never took less than 0.79 s. A first night is bound by the
20 MiB in flight.

## Small backups in a crowd

`scripts/crowd` sends them through one gateway, among first nights at the same gateway. Writes up to 512 KiB have a room
of their own at admission; that was not measured apart.

| Large backups | Small: median ms | Slowest 1% | Largest node, MiB |
|---|---|---|---|
| 0 | 7 (8) | 16 (17) | 29 |
| 64 | 647 (802) | 1130 (1249) | 773 (791) |
| 1,024 | not known: the script's 70 s ran out in all three runs | | |

So small backups get through, but a hundred times slower. The guess is that they queue behind admitted writes, between
the gateway and the leaders. **This is open**, and so is what happens with 1,024: on the busy machine that run did end
(115 ms, 105 MiB), but there the crowd itself was starved of CPU. It was taken up in [a crowd at one
gateway](043-gateway-write-throttling.md).

## What failed, or was not done

- A window of 48 MiB took `put` to 164 MB on noise, because compressed blocks and messages lie beside the source's
  buffers. With 36 MiB, and at most 20 MiB compressed in flight, it is 116 MiB from a pipe.
- **Cuts predicted from the previous backup** were not built. Cutting is 7% of the profile now, or 0.07 s per GB, and
  checking a prediction still takes the hash. The prediction would take 250 pointer blocks for each GB, from nine disks
  each; all the queries for that GB are about 150 calls, and touch no disk.
- **No query before a tiny write** would save one round trip without a sync, beside two with. But `new_bytes` would then
  count what the grid already had.
- Mapping files would save the read, an eighth of the profile. But a file that changed between hashing and sending would
  fail the backup, and one that shrank would kill the process.

What is left, for a later night from a file: the read 20%, BLAKE3 20%, zstd on the new 6.5% of the bytes 16%, waking
threads 10%, cutting 7%, clearing fresh buffers 5% (once for each process).
