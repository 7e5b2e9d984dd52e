# Full disks and space reservations

*2027-01-04*

> **Partly overturned.** Trimming a log now reserves its space too ([076](076-size-limits.md)).

The problem: after a failed write a disk changes nothing, so one that has filled itself can delete nothing, and stays
failed. The reserve was meant to prevent that, but nothing held writes to it.

To see it, 13 nodes each got a file system of their own, and many clients wrote at once; then all was retired and
collected. With 64 MiB each and 24 clients, nothing failed. With 24 MiB and 48 clients there were two ways:

- The backups left 1 MiB free. Then all supernodes compacted at once, 6 disks failed, and the grid was unavailable.
- In the next run the batches in flight were enough: all 13 failed before anything was retired.

Our first guess was only the second, and our first change mended only the first.

Now fragments are written under a *claim*, which counts all other claims against the free space. A batch must leave a
sixteenth of the file system, and a container a thirty-second, both of at most 8 GiB; the rest is for logs and promises.
A container without room is tried again later. A batch without room waits if that is only for other claims, and else is
refused, which ends its term like any peer's failure; the next term knows that the disk is full. Drafts count as free
space when a failed disk is considered for a new mount, which deletes them.

With the claims (`e659426`), the run with 24 MiB failed no disk in three tries. It left 2 to 4 MiB free on each,
collected 267 to 271 MiB, and took writes again.

Not built: letting a failed disk delete. Its journal could then bring back pieces of a deleted file. And a file of
ballast, which is the same reserve at the price of writing it.

## Tiny blocks

A story with 48 backups of tiny blocks at once, on disks of 1 MiB, still failed disks. It was taken out of the tests for
a while, which was wrong, and is back unchanged: `writes_that_are_in_flight_when_the_grid_fills_fail_no_disk`.

The write was one batch's manifest: 465,071 bytes, once in the journal and once in the log, on a disk that was 14% full.
The claim counted only the fragments. Counting the manifest too (`77b5768`) saved the disks, but a refusal ends the
term, and the next leader may build the same batch again, since the disk is not full. The story then passed in 112 s.
So:

- A peer's reply to a batch says how many bytes it can spare, and no longer only whether it is full. The figure leaves
  the headroom for a checkpoint.
- A leader builds no batch beyond the least of those figures. Blocks that do not fit wait for the next batch, and are
  refused as `Full` if they do not fit in that alone. Before, all that had been let in was written, up to 32 MiB.
- The claim remains for several leaders who go by the same figure. A batch that is alone must leave a thirty-second.
- Each piece of a checkpoint takes a claim, which must leave a sixty-fourth.

The price: one request that needs more than a sixteenth of a file system may be refused before the disk counts as full.

Still without a claim are batches with no fragments, logs that are copied or trimmed, promises and maps. Refusing those
would stop a full grid from deleting, so they live on the reserve.

## Several leaders, one figure

When [the beat changed](048-adaptive-group-commit.md), the story of tiny blocks failed twice. First it no longer
reached its race, because the beat had made one batch of what were several. That story now has a twin that holds replies
back, and so makes the race happen; the first keeps its workload, and asks only that the grid fills.

Then it failed in earnest. Four leaders each built a batch that fitted the figure, all on one beat. The bookings let
three in, since they guard the file system and not the headroom. With no room for a checkpoint, the grid could never
collect again. Over seeds 100 to 199 that happened 26 times, so seed 7 had only been lucky.

A leader now fills a batch only to its *share* of the figure, which is that divided by the slots of a node. A request
that is alone may still take it all, or a large one would be refused long before the disk was full. The same 100 seeds
all pass, and the story runs with 12.

## Logs book room too

A stand-in whose room went after it was chosen failed its disk while copying the log, as a story now shows. A refusal
can be tried again and a failed disk deletes nothing, so copies of logs, and batches of records alone, now book their
room. They leave only a 1,024th, for promises and maps, so a full grid still deletes. Trimming a log books nothing,
since it frees room.
