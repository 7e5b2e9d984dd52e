# The workload, the performance targets and the first design choices

*2027-01-04*

**The job** is the nightly backup of a provider with 12,000 servers: 400 TB a night, of which 95% is already stored,
into 240 nodes that hold 3 PB and grow every quarter. A backup is done when its root is acknowledged.

**The number** is logical bytes acknowledged per second, and the CPU that they cost, the clients' and the grid's apart.
An eight-hour night needs 14 GB/s, or 58 MB/s a node. The target is at most 1/2.5 of borg's CPU and 1/6 of restic's on
the same streams, and at most 0.25 CPU s per logical GB in the grid. [docs/benchmarks.md](../docs/benchmarks.md) has the
workloads.

**What follows from it,** before any code:

- 95% of the bytes need only the answer "yes, I have that". So a hit must cost no disk access and no write, and one hit
  should settle many bytes. Hence an index in memory, and asking for a pointer block before its leaves.
- With a thousand supernodes, each gets a few new blocks a second. Batching within a supernode gains little, so a disk
  must share one sync among all of its supernodes.
- Every stream touches every supernode. One stalled disk stalls every backup, so it must be routed around in seconds.
- 20 TB of new data a night outruns new hardware. Collection must run during the night, at a cost that follows what
  changed.

**What comes first** is that no acknowledged block is lost or wrong. A speed target may be missed.

## Choices made on paper

None of these was measured; each says what would make us look again.

| Choice | Taken | Against | Why |
|---|---|---|---|
| When to acknowledge | At 12 peers, with stand-ins | At 9 to 11; or 8 + 3 while a peer is down | Fewer than 12 breaks P1 at once. A second code needs a second repair path and re-encoding. The price is a 13th node, and a tail set by the slowest of 12. |
| Agreement in a supernode | Terms, ended through one registry | Raft in each | Raft commits on a majority, which says nothing about 12 different fragments, and it would mean a thousand elections when a rack fails. |
| What is coded | Each block alone | A whole batch | Splits and compaction then stay local to each peer. The price is 9 reads for a lone block, and 4 bytes and up to 8 of padding per fragment. Look again if aged restores on hard disks cannot be fixed by layout. |
| Whom clients talk to | Any one gateway | Leaders directly | 12,000 clients times 1,000 nodes is 12 million connections, each carrying a few addresses. The price is one more hop for 5% of the bytes. |
| Protecting open backups | Receipts that expire by epochs | A grace period by the clock; a lock; a mark on each hit; temporary roots | A clock fails when a pause outlasts it, a lock stops the night, and a mark turns 95% of the work into writes. Temporary roots would work, but leave something to clean up. |
| Where a term ends | At the longest log | At the shortest | One rolled-back disk would shorten the chain past acknowledged batches. |
