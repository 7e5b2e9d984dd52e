# The write-ahead log, and direct writes that bypass it

*2027-01-04*

## The problem

Every fragment was written twice, to the disk's journal and to its container. A first night of 2.1 GB wrote 2.8 GB for
1.36 GB of fragments, and the one disk under all 16 nodes was the limit.

## The candidates

All three are in 0a3d8ed, chosen by `XR` in the nodes' environment. Manifests go through the journal in each.

1. **One journal for each disk** (`XR=1`). One sync serves all supernodes; every byte is written twice.
2. **A sync for each container** (`XR=9999999999`). Bytes are written once; a disk syncs once more for each supernode.
3. **Both**: runs of 128 KiB or more are synced in their containers, and shorter ones go through the journal.

`bench night --size 3GiB --nights 5`, 16 nodes on one SSD and 32 quiet cores, without TLS, three runs each. The figures
are from a draft of that commit with the same switches.

| | First night, MB/s | Grid's CPU s/GB | Syncs | Later nights, MB/s | Grid's CPU s/GB | Syncs |
|---|---|---|---|---|---|---|
| journal | 1207, 1166, 1180 | 5.63, 5.55, 5.50 | 2187, 1792, 1977 | 3924, 4826, 4824 | 0.84, 0.81, 0.77 | 5302, 4738, 4544 |
| containers | 1296, 1368, 1410 | 5.22, 5.29, 5.06 | 6305, 6470, 5909 | 5248, 4793, 5094 | 0.77, 0.80, 0.76 | 11536, 11456, 11357 |
| both | 1305, 1387, 1293 | 5.26, 5.17, 5.38 | 4766, 4611, 4454 | 5042, 5031, 4807 | 0.78, 0.75, 0.77 | 5327, 5152, 5794 |

A third design, **one shared log for each disk** in which fragments stay, was not built. It writes once and syncs once,
but a container would no longer be a file: reads would need a table of extents, and freeing one a cleaner.

## The choice

Both. It takes new data as fast as syncing containers does, with the journal's count of syncs on a later night. It wrote
1.4 to 1.6 GB for a first night of 2 GiB, where the journal alone wrote 2.5.

On a hard disk the sum goes the other way: a sync takes as long as writing 2 MB, and no batch brings a disk that much.
So a disk whose quickest commit has taken over 3 ms is never bypassed.

## What it cost

A disk no longer has a batch's manifest and fragments together or not at all. A manifest without fragments was possible
before, on a disk that had caught up. But a *torn* run is new, and dangerous: a survey takes a file's length to mean
that it holds the fragments, and R8 verifies only the newest 128 MiB. So the journal notes each run's checksum, and
recovery cuts off those of the last frame that do not match. Only the last, so that rot in one run does not cost those
after it.

## What failed

Dropping synced pages from the kernel's cache (`XU`). A fifth of the grid's time in one profile was the first touch of
fresh cache pages, so using the same ones again looked like a sure gain. It was none: 4.96, 5.00 and 5.16 s/GB with it,
4.91, 5.03 and 5.07 without. That profile came from a machine that had just been started.

## Later: volumes that are rationed

A throttled disk, like a cloud's volume, syncs quickly until its ration is spent, and so passed for an SSD. Since
a7cc19b a slab must also have 32 KiB for each millisecond that syncs have lately taken. `scripts/hard-disks --backups`,
in turn, on a busy machine:

| MB/s | First night | Later nights |
|---|---|---|
| Before | 283, 299, 303 | 1989, 1673, 1992 |
| After | 373, 335, 403 | 2909, 1316, 2823 |

An SSD that is saturated is bypassed less too. Its first nights were 649, 602 and 559 MB/s before, and 632, 659 and 844
after, which in that noise shows only that the loss is not large.

Journals that are written once and then used again were timed in a small test: a sync took 65 to 118 µs of CPU, against
167 to 198 for one that extends its file. That is about 3% of the grid's CPU, for segments that would never leave the
disk. It was not built.
