# The deduplication index and its checkpoints

*2027-01-04*

> **Partly overturned.** A round's reference counts are no longer vectors in memory, but sorted lists that spill to disk
> ([080](080-garbage-collection-in-bounded-memory.md)).

**The problem.** A leader kept its entries in persistent maps, at 288 bytes a block before any children were counted.
The target is 64, summed over the grid, with no disk access for "do you have this?" and addresses compared in full. A
checkpoint rewrote the whole state, so the log had to grow to half of that before one was worth it, and a new leader
replayed all of it.

## What had to go

An address is 32 bytes and the digest of its packing 8, which leaves 24 for all else, waste included.

- **Children** are 32 bytes for each pointer to a block, and an aged grid has several. They stay in the log and the
  checkpoint, on the leader's own disk. Only a restore and a round want them, and a query never does.
- **The sets** of touched, condemned and judged blocks each repeated the address, and after a first night each held
  every block. They are now a few bytes of the entry, which names the epoch in which it was written and is read against
  the present one. An advance rewrites no entry. A killed block needs no tombstone either: its entry says that it is
  dead.
- **A round's own tallies** were trees, kept until the next epoch. They are sorted vectors, forgotten after the verdict.

## Three candidates

`cargo run --release -p gridvault-protocol --example index_cost -- 4000000 packed|tree|disk` at e28a916 (the other two
came in 4bd53aa and went in 5358e11). Entries are like those of 64 KiB blocks. Three runs on a quiet machine, side by
side; each lookup is of a random block, and so misses the processor's caches.

| | Resident bytes a block | A hit, ns | A miss, ns | An insertion, µs | Reads for a hit |
|---|---|---|---|---|---|
| Persistent maps, as before | 288 | 1,307 to 1,601 | 1,246 to 1,592 | 6.5 to 6.8 | 0 |
| Packed pages | 62.8, of which pages 56.3 | 645 to 706 | 610 to 680 | 4.7 to 5.0 | 0 |
| Sorted runs on disk behind a Bloom filter | 5.2, and 64 in the kernel's cache | 1,912 to 2,531 | 221 to 283 | 1.0 to 1.1 | 1 |

An insertion into the first two keeps a snapshot for each 128, and the packed one is all of `State::apply`; the third
keeps none. After a verdict on every block and eight advances the pages are 54.3 bytes, but the process holds 76.8: the
example never gives freed memory back, as an idle node does. We had guessed at 1.2 µs for an insertion.

**Chosen: packed.** Shards of up to 2,048 rows, each one allocation that never changes, with a small page of recent
changes in front. Snapshots stay free, and no step is larger than a shard. Addresses are hashes, so a row is found by
interpolation and one short scan.

The index on disk is smaller by far, and would be right for a store whose questions mostly miss. Ours mostly hit, and a
filter does nothing for a hit: each is a read. From the kernel's cache that only moves the memory to where it is not
counted, and costs more time. From a hard disk it is 100 hits a second, where a node has to answer some 900 for its
58 MB/s if leaves are asked for, on disks that also take the night's writes. No embedded LSM store was built; it would
make the same read.

**Weighed and not built: the checkpoint's runs as the table itself,** with an overlay. Loading would be a plain read.
But a lookup would probe every run, merging the largest would hold it twice, and memory could be compacted only when all
12 peers took a checkpoint. Instead, rows have the same bytes in both places, and loading merges and copies them.

## Checkpoints

A checkpoint adds one run, with the rows that the log mentions, and absorbs the newer runs that are not over twice its
size. So the log can be cut at 1/128 of the state instead of a half. The price is that a row is written about five times
in its life instead of three (by arithmetic, not measured).

## What it costs elsewhere

- To locate a pointer block, a leader reads its own disk: one page, or one batch of the log. If that takes 0.7 s the
  gateway asks the other peers. A round reads a page for each pointer block that changes state, in the order of the
  file.
- Listing a container's blocks is still a pass over all entries, and so is recounting the containers at a split.
- A stale mark is cleared only when its shard is repacked, so the three advances after a first night look at every row.

## What the first large runs found

- A batch could hold 65,000 tiny blocks, and was applied on the node's one thread. The coordinator took the leader for
  dead, and no checkpoint ever finished. A batch now has at most 8,192 records, and a large one is applied elsewhere.
- After a restart, the leader of 20 million blocks listed 64 containers, had time to verify a few, and listed again. A
  shift now lasts at least eight times as long as its listing took.
- A restart makes every container due for the scheduled scrub. With containers of 16,000 tiny blocks, its lists and
  requests kept some 150 MiB in each node, and the nodes were never idle enough to give memory back. That scrub now does
  one container at a time. [docs/scale.md](../docs/scale.md) has the figures before and after.
