# Log replication: one batch in flight, and state as snapshots

*2027-01-04*

> **Partly overturned.** The block index is in packed pages, not persistent maps ([041](041-deduplication-index.md)). A
> stand-in joins before it has the checkpoint ([030](030-failover-without-copying-the-checkpoint.md)). Long runs of
> fragments bypass the journal ([028](028-write-ahead-log.md)).

**The problem.** No reply may leave a leader before all that it rests on is acknowledged (R2), and yet a hit must wait
for nothing. With several batches in flight, every entry needs to know which batch it came in, every hit has to compare
that with a watermark, and a term's end leaves a run of batches in doubt.

**Chosen: one batch in flight for each supernode.** All that arrives meanwhile forms the next. The leader applies a
batch only after it is acknowledged, so its state never holds anything else, and a hit is a lookup and a MAC. Records
are requests, judged when they are applied: that makes R14's "at the record's place in the chain" true by construction.
Logs differ by one batch at most, and a manifest needs no field for "last acknowledged": its predecessor is.

The price is that a write may wait for two syncs instead of one, and that one supernode moves at most 8 MiB a round
trip. A node leads about one supernode and is a peer of twelve, so disks are kept busy by other chains. A pipeline was
not built.

**State is in persistent maps** (`imbl`), and each acknowledged batch publishes a new snapshot. Queries take no lock for
longer than it takes to clone a pointer; checkpoints and rounds read an old snapshot for as long as they like; nothing
is copied to freeze an epoch. The price is memory: an entry is well over the 64 bytes a block that we aim for. The index
is behind `state/index.rs`, so that a compact table can take its place. ([One has](041-deduplication-index.md).)

## Where we depart from the first design, and why the promises hold

- **A peer's restart takes a new term,** not only the leader's. A term names mounts, so "this disk may have been rolled
  back" and "this disk is new" are one case, and a peer never has to be resynchronized within a term.
- **The coordinator is the candidate** that ends a term. Any peer can copy a log from any other, so the candidate needs
  no log of its own, and the one that fences is the one that swaps. R5's steps are unchanged.
- **Healing is a second record.** The first design lets an upload heal a damaged block, and says that a copy that is not
  whole must never replace one that is. When the upload's own batch ends a term, either copy may be the only whole one:
  the old, if it was acknowledged and only unconfirmed; the new, if the old is lost and the upload was acknowledged. So
  the new copy is stored unused, `Healed` follows once that batch is acknowledged, and only then is the client answered.
- **A lost registry is rebuilt from maps saved on the nodes,** not from the chains. A peer joins a term only by a map
  that it has saved, so every term that acknowledged or confirmed anything is in a map on at least 9 disks. The map also
  has what chains do not: the receipt key, the formers and the settings.
- **No deputy is kept warm.** A new leader loads the checkpoint and log from its own disk, and a stand-in copies both
  before it takes a batch. That is fast for small supernodes and will not meet 3 s for one of 20 million blocks. ([Since
  changed.](030-failover-without-copying-the-checkpoint.md))

## One journal per disk

A sync per container would be 12 or more syncs per disk per round of batches, and a hard disk does about 100 a second.
So each disk has one journal, which also makes a manifest and its fragments one atomic write. Every fragment is written
twice for it. The alternatives have yet to be built and measured.
