# The client: few, large calls

## The problem

A later night cost the client 1.07 to 1.37 CPU s per GB, against a floor of about 0.7, and the grid over 3. The grid's share
followed the number of calls and of durable batches: each 4 MiB that had changed made two queries and two writes, and each of
those reached several supernodes. In the client's profile, threads waking one another took as much as hashing. The wire
carried 1.16 to 1.20 times the new compressed bytes.

## What was changed

Figures in this section are from a machine with a load of 30 to 150 on its 32 cores, so only CPU times and counts mean much.

**Waves and the outbox** (9f99979). Queries go for a third of the window at once, and missing leaves wait until they fill a
write; pointer blocks ride along. Against the same grid, `bench night --size 2GiB`:

| Clients | Grid's CPU s/GB | Syncs in three nights | Clients' CPU s/GB |
|---|---|---|---|
| 8 | 3.53 to 1.16 | 19,389 to 3,497 | 0.86 to 0.71 |
| 64 | 2.75 to 1.66 | 12,348 to 5,925 | 0.88 to 0.78 |

Streams of 32 MiB gain less, since their last steps (leaves, each height of pointer blocks, the root) cannot be merged.
The cost: data from a slow source is stored up to a second later. And a block is now let go once it is written, where it
was kept until its parent was: a backup that sleeps until such a block is collected fails, as it did for its other blocks.

**The cutter is passed from job to job** (the same commit). Six jobs of 1 MiB used to sleep on its lock. Now a job of 3 MiB
starts the next, and `put` has one thread for all the rest. For 1.5 GB from a file the waits fell from about 10,000 to 1,200, and
the CPU from 1.9 to 2.0 s to 1.5 to 1.6. A put of 3 KB fell from 23 to 12 ms of CPU, with its shell: it had started 32 threads.
Buffers are huge pages, used again; the bench now reads through the same ones as `put`. The cost is memory: a later
night takes 70 to 90 MB where it took 40 to 60.

**BLAKE3 in full passes** (0d375c6): 0.227 to 0.194 s per GB for leaves of 32 to 96 KiB in cache, with AVX-512. The guess was a
third; it is a seventh. It rests on a module of the `blake3` crate that is not stable, so the version is pinned.

**The end of a stream is not cut** (27e0bc0). The chunker used to cut whatever was over 32 KiB, so a backup of 40 KiB was two
leaves and a pointer block, in two durable steps before its root. Now up to 96 KiB is one leaf. A change in the last 96 KiB
of a stream may store that much again, rather than a part of it.

**Claims** (ba24405). All the excess on the wire was one thing: clients that find the same update at the same moment all
hear "missing". Now a leader remembers for a second or two what it has called missing, and later askers put those leaves off.

| Clients | Sent over new compressed bytes: before | with waves | with claims |
|---|---|---|---|
| 8 | 1.16 | 1.22 | 1.05 |
| 64 | 1.17 | 1.13 | 1.04 |

It costs such a client one more query, and one more write if the claimant was too slow. A leader that holds the second asker's
query until the block arrives was weighed on paper and dropped: two clients can each wait for the other.

**A pipe is left to fill** (072e329). `tar` writes 10 KiB at a time, and woke the reader for each. In a bare reader of the Linux
tree's tar, a pause of 0.3 ms after a short read took the waits from 100,000 to 5,400, its CPU from 0.7 to 0.45 s, and
`tar`'s own from over 2.0 to 1.85. `put` pauses 0.25 ms. Splicing into a second pipe, to hold the first one's lock for less, gained nothing.

## What failed, or was not done

- A window of 48 MiB took `put` to 164 MB on noise, because compressed blocks and messages lie beside the source's buffers.
  With 40 MiB, and at most 20 MiB compressed in flight, it is 115 MB.
- **Cuts predicted from the previous backup** were not built. Cutting is 7% of the profile now, or 0.07 s per GB, and checking a
  prediction still takes the hash. The prediction would take 250 pointer blocks for each GB, from nine disks each; all the
  queries for that GB are about 150 calls, and touch no disk.
- **No query before a tiny write** would save one round trip without a sync, beside two with. But `new_bytes` would then
  count what the grid already had.
- Mapping files would save the read, an eighth of the profile. But a file that changed between hashing and sending would fail
  the backup, and one that shrank would kill the process.

What is left, for a later night from a file: the read 20%, BLAKE3 20%, zstd on the new 6.5% of the bytes 16%, waking threads 10%,
cutting 7%, clearing fresh buffers 5% (once for each process).
