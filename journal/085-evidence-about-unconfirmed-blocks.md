# Evidence about unconfirmed blocks

*2027-01-05*

## The problem

A block of a term's last batch that cannot be read was either never acknowledged, or is lost. While the grid cannot
tell, it offers no pointer block as a hit (R10), so every backup goes down to its leaves. That lasts until the block is
written again or collected, which takes several epochs.

It was easy to bring about. A batch was left out only if 9 disks lacked it, and can be read only if 9 have it. In a
scenario, a leader that died with its batch on 3 other peers left such a block.

## The options

Only the last was built.

| Option | Why it lost, or won |
|---|---|
| Give the doubt up after a while | Time is no evidence. A new backup could then rest on a lost block. |
| Believe a disk whose container lacks the fragment | Repairs rewrite that file, and it may have rotted or been rolled back. |
| Leave a batch out if 4 disks' logs lack it | Sound within the promises, but four disks that were rolled back would silently lose a root that is kept today. |
| Believe one disk whose mount the coordinator saw unchanged | The disk may have dropped a corrupt batch, or been mounted again since the last probe. |
| **Believe one mount that remembers the last batch that it took** | Chosen. |

## Why the promises still hold

A batch is acknowledged only when all 12 mounts of its term have reported it durable. Each mount notes the batch before
it reports, in memory, and a fenced mount takes no more. So if a mount answers a fence with batch *n* of that term, no
later batch of the term has been or will be acknowledged. Nothing on the disk enters into it. A new mount has taken no
batch of the term, and so says nothing.

The term then ends at *n*, and the later batch is void, as it always was if none of the 9 that answered had it. A
closing batch is exempt: it has no blocks, and the next term may be opening on it. The model check of failover has the
new rule, and finds an acknowledged batch lost as soon as a disk that was rolled back may testify. In the scenario, no
block is left in doubt with the batch on any number of peers from 1 to 10.

## What is left

If all the peers that lack the batch have restarted, as after a power cut of the whole grid, there is no witness. Their
disks are then byte for byte what a rollback to just before an acknowledged batch would leave. So no rule can tell the
two apart, short of assuming that at most three disks are ever rolled back, which R10 and R20 do not.

## Strays belong in the map

A disk that returns with fragments of a damaged block becomes a previous owner again (R20). More than three silent
previous owners make an unconfirmed block count as lost (R6), so such disks were exempt, but only in the memory of the
leader that had asked for them. When five of them died with that leader, `status` said `unavailable`. Giving them up
before a change of term even recorded the block as lost, which the same exemption had never covered.

A slot now lists its strays, whatever they were wanted for, and both rules skip them. The leader's own list is gone.

A stray still cannot mend a block that was rewritten after it left. Its own log says where the block used to lie, so it
could. But it would have to keep every obsolete container while any block is lost, and reads and repairs would need a
second location for each block. We left that.
