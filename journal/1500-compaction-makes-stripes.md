# 1500. Compaction makes stripes, and writes do not

**Problem.** After 30 nights, `scripts/bench/hard-disks` restored at 53 MB/s with 28 reads a MiB. That is 88% of what its 16 disks can seek. Each
block lay on nine disks. The target was twice the rate.

## The plan was wrong

The plan ([1242](1242-fewer-and-larger-batches.md)) was to erasure code each write as a whole, for which a model promised 4.7 reads in place of 16.4. Before
building it we took every leaf's real location from an aged grid, with `recover.py`, and counted extents of 256 KiB. The count for the old layout, 21 to 30 a MiB,
agreed with the device's. **Striping each write gained 3 to 5%.**

- Three quarters of a stream's runs are lone leaves: shared data, which goes by its own hash. A stripe of one is still on nine disks.
- A restore wants nearly all of a bundle sooner or later, so it reads all nine columns in either layout. The first model had no page cache, and charged for each return.

| Counted reads a MiB (MiB read for each) | Streams of 90 MB | Streams of 1 GB |
|---|--:|--:|
| As it was | 22.4 (6.3) | 4.2 (1.1) |
| Reading ahead by 1 MiB | 10.0 (13.6) | 1.3 (1.4) |
| Stripes across writes, with columns of 128 KiB | 7.3 (2.3) | 3.4 (1.0) |
| of 256 KiB | 5.4 (1.8) | 2.8 (0.9) |
| **of 512 KiB** | **4.5 (1.6)** | **2.2 (0.8)** |
| of 1 MiB | 4.1 (1.4) | 1.8 (0.8) |

Reading further ahead would have met the target with one constant. But for small streams it does so by reading over half of this little grid, and a real one has no such luck.
For large streams it may still be worth measuring.

## The design

Only a rewrite sees many writes' blocks together, so compaction makes the stripes, with the recoding that a change of parity uses. The write path is untouched.

| Choice | What it spares |
|---|---|
| A stripe's fragment is exactly as long as its blocks' own would be together. | No change to containers' lengths, garbage, or the room that a full disk needs. |
| A block's location is its stripe's, with 8 bytes for its place in that. | Surveys, repair, scrubs and moves see one large block, and keep its dead parts unasked. |
| No cells with checksums. A block's own digest verifies its pieces. | A format within the format. Only a failed digest reads whole fragments, to find the rot. |
| A stripe has any homes. | Lone leaves would gain nothing otherwise. A split must recode, though. |

## Measured

`hard-disks --whole --seed 4711`, by turns on a quiet machine: the median of three in MB/s, the worst, and the median reads a MiB.

| | 128ae735 | 4c13233c |
|---|---|---|
| Fresh | 184 (174), 7.0 | 184 (155), 7.3 |
| **Aged, after `gc`** | 52 (49), 29.8 | **193 (144), 6.5** |
| The same without the system image | 58 (51), 27.2 | 207 (163), 6.2 |
| All 64 at once | 237 (212), 6.6 | 425 (406), 3.7 |
| 3 nodes down | 41 (39), 27.5 | 105 (98), 10.3 |

All at once is 1.8 times as fast, and misses its target of 2. From one run each on a busy machine, with another seed:

| MB/s | 128ae735 | Without deltas | With deltas |
|---|--:|--:|--:|
| Before any compaction | 50 | 52 | 35 |
| After `gc` | 53 | 135 | 77 |

**Nothing is gained until a container has been compacted.** `gc` compacts nearly all. A grid that is left to itself has its last nights unstriped, and data
that never lies beside garbage stays so for good. Such a mixture was not measured.

## What it costs

One stream of 1 GB after 8 nights, on 16 nodes in memory, one run each on a busy machine:

| | 6abab656 | With stripes |
|---|--:|--:|
| `gc`: the grid's CPU s; the largest node's MB | 4.5; 72 | 7.4; 156 |
| A restore: the grid's CPU s | 3.4, 3.4 | 2.7, 2.3 |
| The same with 3 nodes down | 3.3 | 2.9 |
| 12 of those at once: the largest node's MB | 80 | 91 |

Compaction used no network. Each live byte crosses it 2.3 times, through the leader, and costs the budgets 3.7 in place of 2.7. So one supernode is compacted or split
at one node's budget, where twelve shared the work. A split still copies the blocks that are not striped. A striped block takes 10 more bytes of the index.

## What failed on the way

- *Reads that waited for their holders' budgets.* A holder that waited two seconds was hedged, which for a piece reads nine times as much. With the leader also paying for what
  it sent, a third of the garbage went in three times the time that the budget allowed for all. The owners already pay for a read when they fill, so these reads are free.
- *A stripe that is lost as a whole.* Three dead disks and one bad sector would cost 4.5 MiB, where they had cost a block or two. So repair moves out what can still be decoded.
  The first try left 61 blocks behind in place of a few: the new owners' files had holes, which a piece cannot tell from data. Salvage therefore starts from whole fragments, and
  tries each choice of the corrupt ones against the blocks' digests.
- *Two nodes down and two flipped bytes 20 KB apart* still made a block unreadable, since it spans nine times as much of a fragment as before. Two decodings are spliced for that.
  Three or more flaws within one block's span can still cost it.

## Not built

The grid's cost for new data is as [1242](1242-fewer-and-larger-batches.md) left it, and so is a fresh restore's. In new profiles of both, `memmove` has 8% and 13%, decompression
5% of the first, and only the kernel's switching of tasks as much as 7%. No cheap cut showed, and one sync for a batch was not tried.

## A cost that we had not foreseen

Compaction used to copy fragments. So with four disks gone, the recovery tool could complete a block from a drive that had left before the compaction. A stripe's fragments are
other bytes, and that drive's ninth of each block cannot replace a missing column. `scripts/check/python-example` showed it. Its case now takes a split, which still copies
fragments that are not striped. The loss matters only beyond the promises, with a drive that was retired and kept.
