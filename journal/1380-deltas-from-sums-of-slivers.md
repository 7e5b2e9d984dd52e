# 1380. Deltas from the sums of slivers

## The problem

A later night of a database sent each leaf in which one row had changed: 6.7 MB for a tar of 103 MB, twice what a tuned borg
sends. [1151](1151-the-packed-leaf.md) gave the grid and the reader a format for deltas. This is the writer.

## Figures

Each is one run on a grid of 12 processes, on a machine with a load of 40 or more. Bytes do not depend on that, and CPU times
are rough. They were taken before the last rule of "Which leaves" below, which keeps a few more leaves whole in a series' first
night with deltas, and probably puts the image back at 0.49. A second run with that rule and another seed was stopped for load.

MB for a later night, the mean of seven. The database has 500,000 rows, of which pgbench changes 1 in 1,400. Plain, seed 1,
with no constant tuned to it. *Before* and the targets are from 128ae735 and the model of 1151.

| Series | Sent before | Sent | Target | Tuned borg | Disk before | Disk | Target |
|---|--:|--:|--:|--:|--:|--:|--:|
| PostgreSQL's folder as a tar | 6.74 | **0.60** | 0.70 | 3.03 | 9.68 | 1.70 | 1.7 |
| Its dump | 4.40 | **0.27** | 0.35 | 1.55 | 6.24 | 0.86 | 0.9 |
| An ext4 image that gains files | 0.49 | 0.45 | 0.50 | 0.52 | | 0.74 | |

Thirty nights of the tar, seed 9:

| | `--whole` | Deltas | Sealed deltas | Deltas / whole | Target |
|---|--:|--:|--:|--:|--:|
| MB sent in the first night | 17.5 | 17.5 | 18.0 | 1.00 | 1.05 |
| In a later night | 6.52 | 0.66 | 0.69 | 0.10 | |
| MB of disk, 30 kept | 296 | 76.3 | 77.5 | 0.26 | 0.3 |
| 7 kept | 79.8 | 50.9 | 52.7 | **0.64, a miss** | 0.6 |
| 3 kept | 44.0 | 43.9 | 44.4 | 1.00 | 1.1 |
| 1 kept | 26.5 | 40.2 | 41.1 | 1.52 | |
| The client's CPU s in a later night | 0.16 | 0.19 | 0.38 | 1.2 | |
| To restore night 30 | 0.15 | 0.45 | 0.49 | 3.0 | |
| MB of cache | 0.09 | 4.1 | 4.1 | | |

The sealed CPU time is from before keyed cuts were made cheaper. With 7 kept, the data alone is 0.44 of `--whole`'s. The rest is
what 12 logs hold for each block and child, so shorter chains may close the gap; a trial with 4 links was not finished.

New random data cost 0.49, 0.51 and 0.42 CPU s for 210 MB with `--whole`, and 0.79, 0.65 and 0.65 with sums: about 1.0 s more for
each GB. **Not measured:** a restore from hard disks, which the threefold CPU time puts in doubt; bytes received; mail, logs,
and fleets on a real grid.

## The choices

**Slivers, not a rolling hash.** The model had pieces of 512 bytes, found at any offset by a rolling hash, and a second rolling
hash for its sketches: 4 s/GB of scalar code. Cutting a leaf by the stream's own rule, at a mean of 400 bytes, needs neither. That
rule is vectorised already, a sliver is found by its sum alone, and the least sums are the sketch. I expected to pay in bytes,
since a change can move a sliver's end. The model had sent 0.61 and 0.29 MB, so it cost nothing that shows.

**A delta is written where a batch takes over from its base,** and from then on passes for a leaf of that base. Its bases need
derived receipts, so they are in a present version and no loss is suspected. Its content is kept until it has a receipt, so
whatever goes wrong leaves it whole. Encoding in the scanner would have needed the bases' homes before the base is read, and a
second way back. The price is that a segment is cut by the whole form's hash tonight and by the delta's tomorrow, which rewrites
a few pointer blocks.

**One file of sums for each key, written anew each night,** in the format of the fingerprints. A file for each pointer block would
spare a disk with a bitmap that copy, which is 4% of its size, but is 300,000 files for each TB.

**The ancestors' sums are not kept.** An entry says which of its ranges come from whole leaves. A chain that is too long or too
heavy begins again on those, by intersecting ranges. Nights 9 to 30 sent at most 0.76 MB, with no night of whole leaves.

**Which leaves.** Only one that this series wrote is a base, and the whole form is probed first. So in a test, the last of six clones
stores nothing for an update. The first to write a leaf does store a delta of it, so each update of one leaf parts one more
clone from the rest. A series begins to have deltas only once they save four leaves, and a quarter of what is new.

## What failed

- `r10_one_more_night_heals_the_older_versions_and_clears_the_loss` failed. The leaves at the two edges of an overwritten range had
  become deltas, which saved next to nothing and cannot be healed. That gave the last rule above. The test is unchanged.
- Four of 100 random runs failed, because the same data did not heal a version with deltas. Nothing can: its content gives neither
  the delta nor its bases. For such a version the check now requires every other leaf to be healed. Somebody else reviewed that.
- A plain list was counted as new content, which a test of disks found.

## Left to do

- While a loss is suspected, or a supernode is down, every unchanged delta is sent again whole. Asking for its ancestors would
  avoid that.
- After a lost cache, a delta's ancestry is unknown, so its next change is stored whole. Reading its block would tell it.
- A directory's reused subtrees lose their sums, so a file gets deltas only if the backup before read it too.
