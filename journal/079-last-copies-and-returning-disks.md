# Keeping the last copies of fragments, and disks that return

*2027-01-05*

**The problem.** An outside review destroyed fragments in three ways, all just beyond P1, where every disk that mattered
was intact and only away.

- Three holders of a term's last batch were away, and a fourth was rolled back. The block had 8 fragments in reach, so
  it was taken for one that had never been acknowledged. The three were dropped from the map. When they returned, the
  leader released their files: 11 fragments became 8, the status said healthy, and the block's parent was still offered.
- Three failed disks were given up while a block was lost. When they worked again, they were released in the same way.
- With five nodes down, the web page advised `node forget`, which succeeded for all five. The nodes were then refused
  when they came back, and the log said to empty their disks.

The common cause: a disk's files were released once the slot's owner had "caught up", and catching up leaves damaged
blocks out. All that protected those was that the map still named the disk, and each case was a way to drop it.

## The options

| Option | Why not, or why |
|---|---|
| Record in the chain which mounts took each batch, so that "never acknowledged" can be proved | It needs a witness that has not restarted. After a power cut there is none, and that is when batches are interrupted. It would also have done nothing for the other two cases. |
| Keep every former in the map while any block is damaged | A block that really was never acknowledged would keep the grid from settling for three epochs. And a disk that was rightly dropped a month before a loss would still be released. |
| **Never release a file that has a damaged block, and learn of returning disks from their requests for releases** | Chosen (R20). It rests on no guess and no memory: every disk already asks before it deletes. The chain's format is unchanged. |

A disk that is found in this way is put back into the map as a former, so reads, fills and surveys use it with no code
of their own. Passing it to repairs alone would have left backups unreadable until the copying was over.

The guess that an unreadable last batch was never acknowledged remains, but now decides only what the status says.
R10 no longer relies on it. The price: if a client dies in the same instant as its leader, and 3 or more peers had not
got the batch, backups ask for every leaf until that block is collected, which is three epochs or one `gc`. If abandoned
writes ever become common, a peer that lacked the batch under an unbroken mount is the proof that would lift this.

## A wrong guess

The first version, ac9cea3, released such a file once the slot's owner had copied from it all that it lacked. That is what
R11 does for sound blocks, and it needed no second look at a chain that had been swept. The new random outages failed it
in 13 of 605 runs. In all 11 whose logs were read, the peers had failed by their disks, with their nodes up. A dead disk
answers a request for fragments, with nothing, and so passed for one that had nothing more to give. Rather than tell
"cannot read" from "does not have", nothing is now deleted on that evidence: it only decides whether a disk is consulted
again. The same 605 runs then passed.

Of 107 runs with an outage, 9 fail if the fragments of unconfirmed blocks are released, and 53 if those of lost ones are.

## A disk in another node

[Earlier](061-data-loss-on-healthy-disks.md), a disk was kept out of any other node until its old one was given
up. So two disks that were swapped in a grid of 12 stopped all writes, and the cure for a dead chassis was an order that
sounds like a loss. Now a disk keeps its slots wherever it is mounted: the map's entries are renamed, and releases go by
the disk's id alone. Of two nodes that both show a disk, the one that had it keeps it.

At first it kept it only while it was up. A review then left stale copies of all 12 disks in other running nodes, and cut
the originals' power: the copies took over, the last backup was gone, and the status said healthy. So a node that is
down keeps its disks until it is given up, as before. That costs nothing if they are waiting in other nodes, so `node
forget` does not refuse it.

Treating the move as "given up here, new there" was rejected. A disk that is given up counts as fenced (R5), and that
should never happen without an operator. Renaming can leave a node with two slots of a supernode, so the next term gives
one of them to another node, or does without it.

## What `node forget` counts

Only fragments on disks that are up. Counting those that are merely down would let the first three of five be given up
with no warning, at the very moment when an operator should be looking for them.

## What a second attack found

Each of these was reproduced as a story before it was mended.

- **A survey can be older than a failure.** With four peers dead no term can end, so the leader stays, and its last
  survey says that all twelve have caught up. An old disk that was plugged in then, as the guide advises, was released
  at once, and took the ninth fragment with it. Now the leader first has the slot's owner read from its disk. Asking for
  its inventory would not do, since that comes from memory. Verifying the whole slot again would also catch fresh rot,
  but would read every slot that moves a second time.
- **The test for a bad sector read its control file through the kernel's cache,** which answers for a device that does
  not. So every sector of such a device passed for bad, and was given up. In the simulator, with eight such disks, a
  scrub left 4 of 12 fragments. The control read now goes to the device, where the file system allows that.
- **`node forget` succeeded while blocks were lost:** for a disk that the map no longer named, and for any disk between
  the start of a term and its first survey.
- **Copies of disks.** The copy of a failed disk was refused for as long as the original's node was up. And of two
  copies, the one that was not in use asked for releases in the other's name. It could delete what the other lacked, and
  with an unconfirmed block the two kept the map changing four times a second.

Left as it is: an old copy in a running node takes over as soon as the original's node is down, which is a rollback.
With all twelve copied so, later backups were gone and the status was healthy. The cure is for the map to remember a
copy that was seen beside its original, but a disk that is moved quickly looks the same for a moment.

In 64 runs, 4 to 12 peers were given up and came back, amid splits, rounds, drains, swapped disks and rebuilds of the
registry. None lost anything.

## Blocks that were rewritten after the disk left

A disk that had missed a compaction or a split was still told to delete its containers, since the state no longer named
them, and with them what might be the ninth fragment of a lost block. Now such files are treated like those in use,
unless the disk is the slot's owner, and its log stays with them.

We looked at mending the blocks from there as well, and did not build it. The old disk can say where they lay, as any
peer can. But a container with under nine files is never filled, and its blocks are not recorded as lost one by one, so
repair would need a second path, for a case that is beyond the promises twice over. The recovery tool needed three lines:
it takes a payload's fragments from every place that any log names.
