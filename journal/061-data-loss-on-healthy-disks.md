# Data loss on healthy disks: moved disks and transient read errors

*2027-01-04*

> **Partly overturned.** A disk that is moved to another node now keeps its slots
> ([079](079-last-copies-and-returning-disks.md)). A bad sector is now told from other failed reads, and repaired like
> bit rot ([077](077-bad-sectors.md)).

A review looked for ways in which a disk that still has all its bytes could be led to delete them. Each that it found
has a story in `crates/sim/tests/disks.rs`, which failed before the change. No storm had found them: storms move no
disks, and make no more of them unreadable than P1 allows.

## A disk under two nodes

A node that registers with another's disk is refused. But a node that is already a member is probed all the same, and
its report added the disk to the map. So a dead node's disk, put into a running node, was listed under both, and was
given slots under the new one. Its sweep took the first node that listed it for its own, and asked for releases under
the old name. The leader saw a stranger with files of a slot whose owner had caught up, and released them: the owner's
own. In the story, a block of a grid with no failure left had 11 fragments.

Now a report adds no disk that another member has. It serves its new node once the old one is forgotten, or is up and
has no more need of it. Having the sweep use its own node's name would have stopped the deletion too, but the disk would
then have been a former under one name and a stranger under the other.

## A failed read, taken for an empty file

A fill began with the file's bytes, or with none if the read failed. It installs a file with holes where damaged blocks
cannot be decoded. So with four disks whose reads failed for 30 s, one restore had the blocks recorded as lost, and the
reexamination that followed put zeros in place of the four good files. The blocks had 8 fragments for good.

Now a file that could not be read is replaced only by one without holes. The price: a file with a bad sector is not
mended while its container has a block that cannot be decoded, which is until that is healed or collected.

## The last checkpoint

A disk that fails to read its checkpoint drops it with its log. The leader then ends the term, so that no more are put
at risk until that disk has copied the log again. But a disk joins a term with the log alone, so the new term said
nothing of the checkpoint, and the next disk could drop its own. With 70 or 85% of the reads of checkpoints failing on
all 12 disks for an hour, and a scrub ordered each minute, 3 of 12 grids ended with no copy of some supernode's state,
and stayed down when the reads worked again. (A real checkpoint takes thousands of reads, so a far rarer fault would do.
When the small logs of the simulator fail as often, terms stop ending first: the fewest left in 15 grids was 4.)

Now a disk that has a checkpoint drops it only once 7 others say that they have one. The same 12 grids all kept 7. Real
rot waits meanwhile, for the disks that lack a checkpoint to fetch one. Telling failed reads from bad checksums would
not have done: a bad sector is a read that fails for good.
