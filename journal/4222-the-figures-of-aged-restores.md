# 4222. Aged restores: what was cured, and where the time goes

The figures are in [performance.md](../docs/performance.md#aged-restores). Both builds and all steps ran at once on one quiet machine, and not by turns.
That took a quarter of its cores on average, and may raise all figures of CPU, borg's too.

## Each change by itself

These are from a busy machine, and single runs unless they say otherwise.

| Change | Before | After |
|---|--:|--:|
| **Small files in rounds of neighbouring paths.** Client and grid, CPU s/GB, medians of three: documents | 22.8 + 7.7 | 19.2 + 5.9 |
| Files | 27.6 + 6.8 | 24.5 + 5.4 |
| **A disk remembers the bases of the deltas in its logs** (the trial 6987d18b). Reads of the index for a MiB, PostgreSQL | 1.14 | 0.79 |
| Documents | 0.41 | 0.55 |
| Reads for a random read of `mount` | 7.05 | 6.49 |

*Rounds.* A night's small files lie together in the stream, and their bases all over the tree. So each batch fetched and opened most bases again: 111 MB
for documents that compress to 35. A cache of bases across batches would cure a tree of that size and no larger one. In the order of paths, a base is
needed in about one round of 24 MiB, whatever the tree's size.

*Four arenas, and one `openat2` for a path,* came together and were not measured apart. A fifth of the client's samples had been wake-ups, and 166,000 of
274,000 calls were `openat` and `close`, mostly for the steps of paths. Backups still go step by step.

*The remembered bases* gain little once the nights are in a checkpoint, as most were in that upgraded grid. A real kernel would cache those pages, which the emulated
disk does not. They also spare decoding the batches again. They cost up to 12 MiB a disk.

## Where a stream's CPU goes, and what stands in the way

The target is 2.2 times borg, and streams take 2.5 to 4.1. **The client alone takes 1.6 to 2.6 times borg.** So fetching a delta with its chain, or many small
blocks as one, could meet it for PostgreSQL and the tar at best, even if the grid's whole share went. Neither is built. A leaf with a chain of four deltas is copied
eight times, since each link gathers its copies as zstd's prefix and then builds its content. That is from reading the code: no stream was profiled. Shorter chains cost a
quarter more each night, in the study.

One stream keeps 3 to 9 of 16 arms busy, and a crowd 10. The limit at 2.3 to 5.5 reads a MiB and 10 ms a read is 300 to 730 MB/s, and they get 75 to 214.
The small sources take one or two seconds, of which the slow start and the five reads of the first chain are a large part.

## A restore during a night, and the disk's turn

ae779a4e had clients' reads take turns on a contended hard disk, two at a time. `night restore` then met every mark, twice. In one trial each on 16 disks, the longest stall was 2.5 s
before the turns and 1.5 with them, and those builds differed in more. **But backups beside a crowd of 150 restores on very slow disks timed out,** in the scenario for that, with four seeds of
four. Without the turns all four pass, so they are gone. The cause was not traced. A likely one: a read that takes seconds loses its turn after 200 ms, so turns bound nothing there, and make the disks'
commits so uneven that the detector ends terms. Reads would have to be cut into pieces of a few seeks first. The full `night restore` was not run again.

## The four other walks

They stay. `sync` and a backup's descent write on the way up and are steered by receipts. `verify_blocks` takes graphs that are no streams. The cache of a base goes on from
the nodes that it holds. To be one walk, `TreeWalk` would need a mode for each, which is more states than the four loops have.
