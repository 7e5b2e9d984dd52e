# The CPU cost of a restore

*2027-01-04*

> **Partly overturned.** Direct reads were built after all, for SSDs, and locating blocks is now hedged
> ([054](054-restore-direct-io-and-read-ahead.md)).

## The problem

The baseline spent 11 to 13 CPU seconds on a GB on a quiet machine, five sixths of it in the grid. A client asked for
1.3 MiB at a time, and each such batch became a call for every supernode and slot: 144 calls of a few KiB, each with its
task, its timer, its disk job and their wake-ups.

## What was changed

- The client asks for a third of its window at a time, and unpacks just ahead of its reader, in eight jobs (e6ee455).
- The gateway sends each disk one request for all its supernodes, and gets one buffer back (783c4b7).
- The peer asks its disk for long stretches, all at once, and copies only the fragments out of the cache.
- A plan for decoding is made once for each pattern of losses, where it was made twice for each block.
- Every check stays. A fragment's checksum is what finds rot and names the slot, and with the payload's digest it is
  under 3% of the grid's time. BLAKE3 at the client is R2.

`gridvault bench restore --collect`, from a cold cache, alternating on a quiet machine; median (worst) of three. This
was before TLS. The new count of reads leaves out what the cache had, so it is not the old one's like.

| | Commit | MB/s | Clients' CPU | Grid's CPU | Reads for each MiB |
|---|---|---|---|---|---|
| fresh | f8a62e8 | 1532 (1466) | 1.89 (1.94) | 9.28 (9.55) | 84 |
| | 2f87cc7 | 2421 (2266) | 1.76 (1.81) | 3.30 (3.53) | 2.3 |
| aged | f8a62e8 | 1241 (1240) | 1.90 (1.93) | 10.76 (11.20) | 115 |
| | 2f87cc7 | 2163 (2101) | 1.81 (1.87) | 3.59 (3.76) | 2.7 |
| 3 down | f8a62e8 | 1325 (1193) | 1.94 (1.95) | 10.70 (10.77) | 115 |
| | 2f87cc7 | 2026 (2017) | 1.77 (1.79) | 3.46 (3.49) | 2.7 |

Aged is 89% of fresh, and with three nodes down 84%. The price is memory: the nodes' peaks rose by a third, to 200 MB
each, and the eight clients' from 590 to 770 MB.

With TLS, at 42b31fe and on a busy machine, `scripts/compare --workloads restore --scale 0.5 --repeats 1` gave 6.6 s a
GB fresh and 6.9 aged, against borg's 3.7 and 3.9 less its start-up: 1.8 times as much, at three times its rate.

`get` of one stream holds 60 to 64 MB. On a local grid, where a node has one thread for its sockets, the gateway bounds
it: 1 GiB took 1.3 s, of which that thread worked 1.1. So large reads are now put together on another thread. That took
the median of three from 1.77 s to 1.63 s when the machine was busier, which is within its noise.

## Why borg's figure is missed

The client alone costs three fifths of what borg does, since both unpack and check each byte. The grid's profile is
flat. With TLS, at 37b61be, on a busy machine:

| Of the grid's time | |
|---|---|
| Sending and receiving, over two hops | 17% |
| Filling the kernel's cache, a page at a time | 14% |
| Copies in our own process, most of them in and around TLS and gRPC | 12% |
| Copying out of the cache | 8% |
| AES | 5% |
| The allocator, and page faults | 5%, 5% |
| Checksums | 3% |

Tried against it:

- **Other batch sizes.** The grid took 3.4 and 3.9 s a GB at 4 MiB, 2.8 and 2.3 at 8, and 2.7 and 2.2 at 13. There is
  little left to gain from larger ones.
- **Direct reads.** In a small test, 256 KiB at a time cost 0.16 to 0.21 s a GB, against 0.77 through the cache. That
  would save about a sixth of the grid's time. It was not built: a large grid needs gigabytes of cache in each node.
- **Keeping the client's freed memory**, by glibc's variables: 1.5 and 1.9 against 2.0 and 1.6. No gain that we could
  see.

## Slow holders

A fixed 300 ms before asking others is far too long for a cache, and too short for a hard disk with a queue, where it
would add a third to the load. Now a holder has 100 ms and three times what two thirds of the others took. One that was
outrun is asked last for 3 s, but its leaders are not avoided, since locating without them reads disks.

With a node frozen 0.4 s into a restore of 2 GiB, the longest stall was 1.6, 2.1 and 2.1 s, against 0.5 s undisturbed,
and nothing failed. That is about the time in which a frozen leader is noticed: locating is not hedged.

A request can now hold a disk for a second, so only four of them run at once, and other reads and all writes pass them
by.
