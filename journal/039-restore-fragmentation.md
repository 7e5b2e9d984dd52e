# Fragmentation and restore speed on hard disks

*2027-01-04*

> **Partly overturned.** An SSD is now read with direct I/O, and a hard disk reads 1 MiB ahead where several fragments
> are wanted ([054](054-restore-direct-io-and-read-ahead.md)). Origins and regrouping are gone
> ([095](095-removing-regrouping-and-the-relay.md)).

## The problem

A block that is read on its own costs nine seeks, or 144 for each MiB. The baseline made 84 when fresh and 114 when
aged, on a grid so small that neighbours still met by chance. At the design's size that is 0.7 GB/s for 960 hard disks,
where it asks for 3 and hopes for 14.

A few GB on 16 supernodes cannot show this, so there are two measurements.

## At full size, counted

`cargo run --release --example locality` (2f87cc7) follows one supernode of 1,000 through 30 nights of 12,000 streams
and 400 TB, all at once, with 7 versions kept and compaction. It stores no bytes. The regrouping is the real code; the
cache and the disks are a model (100 seeks and 150 MB a second, four to a node). Streams share nothing. Each cell is
reads for each MiB after the first night and after the thirtieth, and then the grid's GB/s after the thirtieth.

| How it is read | As it arrived | Sorted within each container | Regrouped |
|---|---|---|---|
| Only the batch, 16 MiB | 144, 144; 0.7 | 144, 144; 0.7 | 144, 144; 0.7 |
| 1 GiB ahead, sorted | 138, 139; 0.7 | 114, 130; 0.8 | 17.2, 37.0; 2.7 |
| 16 GiB ahead, sorted | 137, 136; 0.7 | 112, 115; 0.9 | 1.9, 3.9; 23.0 |
| 128 KiB around | 143, 142; 0.7 | 113, 121; 0.8 | 5.0, 7.6; 12.2 |
| **256 KiB around** | 141, 140; 0.6 | 113, 120; 0.7 | **2.9, 4.6; 18.7** |
| The same, with 4 extents cached and not 16 | 141, 142; 0.6 | 113, 133; 0.6 | 3.5, 20.5; 4.2 |
| 512 KiB around | 138, 138; 0.5 | 112, 120; 0.6 | 1.9, 3.1; 24.1 |
| Times that a block has been rewritten | 0, 1.2 | 0, 1.2 | 3.0, 5.3 |

Two of the design's three candidates are worth nothing alone. A container has 2,000 blocks of 12,000 streams, so there
is nothing to sort within it, and reading ahead finds no neighbours that are not there.

A group is regrouped if that makes it three times narrower. At two, blocks are rewritten 6.7 times and the grid gives
20.8 GB/s, which is 70% of fresh; at four, 4.8 times and 17.0. We kept three, at 64%.

## On a real grid, small

`scripts/hard-disks --seed 11 -- --container-size 4MiB`: 16 nodes, each held to 100 reads a second, 64 clients, 2 GiB,
30 nights. Four streams of about 90 MB are restored one at a time, and the kernel counts the reads.

| Aged, on the same data, two runs | Reads for each MiB | MiB read for each |
|---|---|---|
| 256 MiB ahead, sorted by container (bb4ab24) | 58.2, 57.1 | 2.9 |
| 256 KiB around (f01772c) | 47.6, 47.5 | 10.3 |
| Regrouped, and ahead | 17.9, 17.9 | 0.9 |
| Regrouped, and around | 19.4, 19.7 | 3.6 |

Before and after, with `--regroup-after 5s`, one run each. The machine was overloaded, so trust the reads and not the
rates.

| Reads for each MiB (MB/s) | Fresh | Aged | Aged, 3 nodes down | Aged, all 64 at once |
|---|---|---|---|---|
| f8a62e8 | 80.7 (18) | 127.2 (12) | 122.4 (10) | 83.4 (20) |
| 8e284ec | 10.9 (33) | 26.2 (49) | 26.8 (42) | 6.8 (217) |
| d654f2f, less overloaded | 11.3 (96) | 27.3 (43) | 28.3 (41) | 7.0 (206) |

We guessed that the aged figure was all the shared system image. But a stream without one, of half the size, took 19.7.
Nor do we know why it is 27 here and was 19 at f01772c.

## The choice

Regrouping, with reading around. Reading ahead is as good here, where it covers a whole stream, and reads fewer bytes.
But its depth must grow with the grid, to 16 GiB, and it needs a call of its own in every client, S3's too, and every
block located twice. Reading around is ten lines in the peer, and the kernel bounds its cache. 91148ba removed the
other.

## What it costs

- Four bytes for each block in the index.
- Each block is rewritten about five times where it was once, on a quiet grid and under the budget. For the design's
  night that comes to about 0.75 TB a day read and written on each node.
- Cache. Sixteen extents for each slot are 35 GiB over the grid, or 150 MiB a node, for each very large stream that is
  being restored. With a quarter of that, the gain falls to a quarter.
- Until a night has been regrouped, reading around reads up to 36 times the bytes for hardly fewer seeks.

## Open

- An aged restore from hard disks is not 70% as fast as a regrouped fresh one: 64% in the model, and 45% on the real
  grid.
- A block that many streams share lies with the first that wrote it, and is a seek for all the others.
- While it regroups, a peer reads 16 containers for each that it writes, and counts on its cache. That was not measured
  with less memory than data.
