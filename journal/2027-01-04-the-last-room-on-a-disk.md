# The last room on a disk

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

With the claims (`e659426`), the run with 24 MiB failed no disk in three tries. It left 2 to 4 MiB free on each, collected
267 to 271 MiB, and took writes again.

Not built: letting a failed disk delete. Its journal could then bring back pieces of a deleted file. And a file of
ballast, which is the same reserve at the price of writing it. Checkpoints take no claim; the reserve has room for them.

## The manifest

A story in the simulator, with 48 backups of tiny blocks at once on disks of 1 MiB, still failed disks, and for a while it was
left out. The write was a manifest of 465 KB, which took no claim: it fitted into the journal of all 12 peers and then not into
their logs, and every new mount failed on it again. A batch with blocks now claims for its manifest too, and one that is alone
must still leave a thirty-second. The story passes as it was written, in 112 s, so it is marked to be ignored, and a smaller
one that failed before runs in its place. Batches of records alone, such as verdicts, still take no claim.
