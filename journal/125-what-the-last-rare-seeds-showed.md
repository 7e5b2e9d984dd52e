# What the last rare seeds showed

*2027-01-05*

[084](084-rare-stalls-in-large-simulations.md) left five seeds failing. They replay at e43f0f63, and 56,000 new seeds
there found two more. The seven had six causes. Each has a test that fails with its cure taken out.

| Seed | Cause | Cure |
|---|---|---|
| 60045872 | A drain was called done by a gateway with an old map | 82fa37ba |
| 40000686, 50007022 | A gateway sent a write or a query again for a client that had gone | ae34dea0 |
| 50003868 | A root request expired while it was held back, and nobody could say whether it had been applied | b662d3bf |
| 60028237 | Batches queued behind a checkpoint, so every leader was deposed before it had sent one | fc577f3c |
| 40039704 | A drain waited for a disk on probation, which never ended | c7a06f71 |
| 40039755 | The simulated operator gave up before the status came | cacf05f6 |

## A drain that was not done

This was the only wrong answer of the seven. A node that had been down since before `node14` joined came back in a power cut of
nearly all the others. Its map had no `node14`, and a drain counted as done if no node of that name held anything. So
the operator scrapped a node that had slots, which cost one fragment of each of their blocks.

A drain now counts as done only by a status that is not *unavailable*: one in which nine peers of every supernode have
answered, so that its map cannot be far behind. Requiring the node to be listed would have mended this seed, but not an
old map in which the name is that of an earlier, drained node. The price is that `node drain` does not return while
blocks are lost. Supernodes with lost blocks do not move anyway.

## Work for a client that has gone

Our first guess was that a gateway should stop waiting when the term changes under the same leader. That would have
hidden these seeds, but a message can also vanish with no change of term, and in a handover it would repeat writes that
are about to succeed. Shortening the 15 s for which a gateway carries a request on would only have fitted the system to
the checker's 8 s.

The cause was that a write went on being *retried* after its client had hung up. It must keep its permit until the
leaders have answered, but it need not begin anything new, and now does not. Every other call is simply dropped by the
gRPC server. The simulator did not model that: its gateways never heard of a hang-up. Now they do, up to 4 s later and
not across a partition, so the dropping of a call at any of its waits is simulated for the first time.

## A root in doubt

A root request's id was forgotten at the very moment when the request expired. So a client that had retried, and was
then told "expired", could not know whether an earlier attempt had made a version. It takes a root that is held back
for two epochs, such as behind a checkpoint during `gridvault gc`.

| Option | Why not |
|---|---|
| Let old root requests pass the log's limit | Any client can make its request old, and other refusals would do the same harm. |
| Open no epoch while writes are held back | On a full disk, the checkpoint may be waiting for garbage collection. |
| Have the client count only attempts that went unanswered | A duplicate of a refused attempt may still be applied. |
| Honour requests for longer | The same doubt comes an epoch later. |
| **Remember for one epoch longer than a request is honoured** | Chosen. |

In that last epoch no attempt can be applied any more, and any that was applied is still known. So the answer is
certain: the first answer again, or the new error `NeverApplied`, on which the client sends a new request. Only a client
that is out of touch for the whole of that epoch is left in doubt. In gRPC the error is `FAILED_PRECONDITION` with a
trailer, so a client that does not know it takes it for "expired", as before. The price is that answers count against a
token's quota for three epochs instead of two.

## A checkpoint ahead of the batches

Pieces of a checkpoint, of up to 1 MiB to each of 11 peers, went on the connections that carry batches. On a link of
320 kB/s a piece took 10 s, the batch behind it made no progress for 6 s, and the leader was deposed. So was the next.
Checkpoints now go with the other background requests, and batches pass them.

## A drain that waited

The planner chose the lightest disk as a move's target, and then did not begin the move because that disk was on
probation. One disk that stays slow could so stop every drain. A disk on probation is now no target at all, like one
that is down. `status` knows nothing of probation, so it still counts moves to such a disk as planned.

In this seed the disks were sound, and their probation never ended. Their test write of 4 KiB took 30 ms at the
simulator's scaled-down 134 kB/s, and was compared with commits of a hundred bytes. A test write of 64 bytes failed the
other way: in `tests/overload.rs` a disk that was ten times slower seemed to have got faster. It is now 1 KiB, which
takes 8 ms on the slowest simulated disk. A real disk writes one page for any of these, so this is a concession to the
simulator, and says nothing about real disks.

## An operator who did not wait

The registry was old, and four nodes had been lost. `status` would have advised a rebuild, but it listens for silent
nodes for 3 s before it calls data unavailable, and the simulated operator gave up after just that long. The test was
wrong, and its operator now waits 15 s. The system had a fault too: `node forget` said only that no coordinator was
active. A command that no coordinator takes now gives the same advice as `status`.

## Four more, from the runs after those cures

**A block called lost that was not** (62021856, cured in 7a78dfdd). After a power cut, three disks were too full to
replay their journals. Such a disk is mounted for reading, and said that it lacked fragments which were still in its
journal. A fourth node had been given up, so the read answered "lost", which is final, though the block would have come
back with some free space. A failed disk now says that it has failed, and its lack of a fragment counts as silence.
Refusing its reads altogether would have thrown away the fragments that it does have.

**A leader that never surveyed** (177, cured in 39a814cf). An open term wanted inventories from all 12 owners, and any
other from nine. One owner died between the term's first batch and its first inventory, and the only spare nodes were
previous owners, which may take a slot once repair has caught up (R12). Repair needs a survey. Now nine will always do.

**Sixteen splits that each copied a long log** (61037368, cured in ff0fc402). Wide pointer blocks at one home split
their supernode again and again. Each split came before the checkpoint that was due, and cut it short, so the same log
was copied for both children every time, while writes waited 15 s. A split now lets one checkpoint go first; only one,
or steady writes could put it off for ever. The simulator also charged a hard link as a copy, which it no longer does.
In the scenario, the grid took over 300 s to settle at first, 224 s with the cure, and 67 s with the links too. With the
links alone, a backup timed out. Splitting several bits at once would be better still, and was not tried.

**Files that were never swept** (63020953, cured in a9e8b10c). A disk asked for a release under a map that had dropped
it, and the leader answered "keep" under a later, rebuilt map that named it again. The next map that the disk saw had
dropped it once more, so it saw no change, and never asked again. A leader that answers by a later map than the disk's
now has it ask again.

## Left open

- A block of an unacknowledged batch is called lost if more than three slots have a holder that was given up, even if
  some of those left before the block was written. That is a false alarm, and loses nothing.
- A failed disk's inventory can still understate what its journal holds.

## What a seed costs

About 1.1 s of a core, so 50,000 take 15 core-hours. The profile is flat: a fifth is the allocator, 7% is copying, and
no other function has over 2.1%. We left it.
