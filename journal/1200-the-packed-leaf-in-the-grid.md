# 1200. The packed leaf in the grid

This builds the grid's half of [1151](1151-the-packed-leaf.md). A third codec says that a block is packed, its address has
another hash key, its size is its header's, and a height is a type with separate questions for "is a piece of a stream" and
"has children". Collection needed no change: it goes by a block's children and not by its height, and its rounds have no
limit on levels. Where the design left a choice, or turned out wrong:

| Question | Chosen | What lost |
|---|---|---|
| How does an index entry store the codec? | It does not. A height of 128 or more implies it. | The entry's first word has no bit left, and one in its outline would cost two bytes a leaf. |
| Where is a client of 0.1.0 refused? | At a read of any block that is packed or shows a packed child. It can still list and delete. With the real program, `get`, `verify`, `files` and `restore` all say to upgrade, and write nothing. | Refusing the lookup misses `verify`, which lists, and breaks `rm`. |
| Is a lost list a loss? | Not to the commit check, nor once it is recorded to `status`. But its parent is no hit while its supernode has failed, so that the next backup writes it again. | Counting it, which leaves a grid `unavailable` with no version to blame. |
| Is a delta a hit while a supernode has failed? | Yes, if a bounded walk finds all its bases sound. | Withholding all, which would make every night with a failure cost a whole night's bytes. |
| A sealed empty stream | The plain empty leaf. The size is in the root anyway. | A packed leaf of size 0, which a parent could not tell from a list. |
| A delta's least size of 4 KiB | None. A leaf may need 256 times its size, up to 1 MiB, which is the same bound at 4 KiB. | The minimum would have kept deltas out of the simulator, whose leaves have a few hundred bytes. |

A reader fetches the bases of a whole batch together, one link of all chains at a time, so that a disk can order the reads.
A batch may grow to six times its size that way. Leaves that need more are fetched one by one, which bounds the memory that a
hostile tree can take without refusing any leaf that keeps to the limits.

My first walk for hits read a delta's children and did not go on to theirs. The scenario with a chain of two caught it.

I took it that repair records every loss. It does not where the disks are gone: such a loss is known only by its container's
length, so a list counts there, and random runs left grids `unavailable` with every version healed. A list holds nothing but its
siblings' ids, so a healing backup now ends by reading the siblings of each lost list of its key's versions, and writing it again.
For that, no list is written with gaps.

**Left.** `sync` cannot copy a pointer block while its list is lost.
