# One way to read a disk: no read cache for SSDs, and one size of read-ahead

*2027-01-05*

## The problem

[054](054-restore-direct-io-and-read-ahead.md) read SSDs and hard disks in two ways, told them apart by timing, and had
two sizes of read-ahead. All that was tuned for fragments of 3 KiB that lay alone. A disk's share of a bundle is about
220 KiB in one piece, which a gateway asks for in one request and a peer reads in one call. What is still needed?

## The read cache (removed in 6f35e5e)

`bench restore` on 16 nodes and 32 quiet cores of an EPYC without AVX-512, with the same binary, and with the two sizes
of read-ahead wherever the cache is off. The grid's CPU s/GB, three runs each:

| | Fresh | After 30 nights |
|---|---|---|
| With the cache and `io_uring` | 2.77, 2.37, 2.66 | 2.66, 2.71, 2.85 |
| Without | 2.45, 2.56, 2.42 | 2.99, 3.35, 3.17 |
| Without, as it is now (in a later run) | 2.42, 2.38, 2.39 | 3.10, 2.93, 2.81 |

It gained nothing on fresh data. **On old streams it did gain:** 15% of the grid's time, and about 8% against the
read-ahead below. With the client's 1.9 s that is under 5% of a restore, and none of the main job. That does not pay for
350 lines, two blocks of `unsafe`, a guess at the kind of disk, and a path that the simulator never ran.

## Read-ahead

`scripts/bench/hard-disks --seed 5 --clients 8 --size 768MiB`, on a busy machine. MB/s; the median where there were
three runs, and otherwise one run. Runs of one kind differ by up to a half.

| | Fresh | Straight after 30 nights | MiB read for each | After collection | All 8 at once | 3 nodes down |
|---|---|---|---|---|---|---|
| 5139007, without bundles | 110 | 49 | 12.7 | 93 | 305 | 73 |
| No read-ahead | 201 | 46 | 1.4 | 51 | 96 | 41 |
| 256 KiB or 1 MiB, as before (3 runs) | 233 | 69 | 9.8 | 88 | 475 | 85 |
| 128 KiB | 322 | 69 | 3.5 | 87 | 354 | 68 |
| **256 KiB** (3 runs) | 297 | 85 | 5.2 | 100 | 534 | 86 |
| 512 KiB | 284 | 97 | 7.4 | 133 | 586 | 105 |

**Wrong guess:** that bundles would make read-ahead needless. They do for a first night. But a later night's bundle
holds changes from all over a stretch of the stream, so a restore comes back to it again and again for a few leaves. The
second size no longer earns anything. 512 KiB may be better still here, where all streams fit into the page cache, but
reads two fifths more, which an SSD pays for in CPU.

## What is missed

Client and grid together take 4.4 s a GB fresh and 4.9 aged on the quiet machine, against 4.6 and 5.0 for 5139007 beside
them. borg was not run there. In a profile of the grid reading whole bundles, the cipher is 17% and copying in our own
process 21%: 9 points in and around TLS, and 3 to 4 each for a peer's reply, decoding, and the gRPC reply. No one of
those is 5% of the whole.
