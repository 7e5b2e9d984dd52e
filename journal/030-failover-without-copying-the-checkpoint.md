# Failover without copying the checkpoint first

*2027-01-04*

**The problem.** When a leader dies, its slot gets a stand-in, and the term takes no write before all 12 have joined.
Joining meant copying the checkpoint: 1.8 GB for 20 million blocks, ten seconds from a hard disk, during which every
backup in the grid waits, since every stream touches every supernode. A split copied it twice on each of 12 disks.

**Chosen.** A disk that joins copies only the log, which is kept short. The log's first frame names a checkpoint whose
runs the disk may lack, and it fetches those afterwards, under the budget, as the first part of checking its log. The
child of a split gets hard links to its parent's runs, and writes its own half later as an ordinary checkpoint.

## Why the promises hold

Call a disk *whole* if it has a log and all the runs behind it.

- **R3.** A log still only ever follows a checkpoint that all 12 peers of some term sealed, and a checkpoint is of
  acknowledged state, so no later term can void it. A new one is sealed only by a disk that has all its runs.
- **R4 and R5** speak of batches, and need only the log: to take the next batch, to say where the log ends, to adopt an
  end. What R5 makes durable on 9 is the batches since the checkpoint. Those before it were on 12.
- **P1.** A disk that is not whole does not pass its log's check. So its slot has not caught up: it counts as down, as
  it does anyway for the containers that it lacks, and the slot's former stays in the map. With at most 3 down, 9 owners
  are whole. One would do.
- **R11.** A former's log, or a split parent's, used to be released once the term was open. That would now be too early,
  so it waits until the leader has seen all 12 owners whole. `scripts/mutate` breaks this, and a story catches it.
- **A leader** that is not whole fetches the runs before it loads, with no budget. The coordinator prefers slots without
  formers, so this happens only after rot.

**The case that we nearly missed.** A trim can reach one peer and not the others. If the stand-in copies that peer's log
and the peer then dies, the checkpoint that it names may be nowhere: the others are free to delete a sealed one that
they were never told to use. So a disk does not insist on its own. It asks who is whole, takes that disk's checkpoint,
and either trims its log to a newer one or fetches the batches that lead from an older one.

**Links and rot.** A link is not verified when it is made, since that would take the time that it is meant to save. If a
child then finds rot, linking again would bring the same rot back for ever. So a disk that has dropped a log fetches
from others until it is mounted again.

## Not chosen

- **A warm deputy** doubles the memory of a block, to 112 bytes against a target of 64, and does nothing for the
  stand-in.
- **Stand-ins that are prepared in advance** would keep a 13th copy of every checkpoint up to date, for a failure whose
  place cannot be known.
- **Children that name their parent's files** instead of linking them would need the release protocol of containers for
  runs too. A link leaves each chain the owner of its own names. It is counted twice against the disk until it is
  replaced.

Neither of the first two was built.
