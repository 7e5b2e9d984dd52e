# Garbage collection in bounded memory, and splits by metadata size

*2027-01-05*

**The problem.** A round gathered 40 bytes for every child of every new pointer block before it summed them. An append
token wrote 9,000 pointer blocks of 1,024 children into one supernode. That killed 8 of 16 nodes of 700 MiB, and again
after each restart, since the round is run again. Children never caused a split either. Reading on, we found more of the
kind:

- What a leader has sent is kept for the whole round: 40 bytes for each distinct child, anywhere in the grid.
- A receiver gathered what all senders had sent before it summed: the senders times its own blocks.
- The counts take 56 bytes for each block that is visited, and an audit's as much again. After a first night, and in
  every audit, that is every block.
- A checkpoint's writer held all the children in the log. It and the reader cut their work into equal ranges of
  addresses, so blocks that were aimed at one range all came into memory at once.
- A checkpoint counted as stale by its rows alone, so the children of killed pointer blocks could stay on disk.

## Options

| Option | Why, or why not |
|---|---|
| Sum as the children are read | Mends the same children only. With distinct ones, nothing gets smaller. |
| Let splits bound it | A node leads many supernodes, and splitting them does not lessen what it holds. |
| Refuse wide blocks | An honest first night has as many children in all. |
| Keep nothing, and read the children again for each pull | Reads all children once for each of up to thousands of receivers. |
| Have the coordinator cut levels into slices | Changes the protocol and its replay, and leaves the counts unbounded. |
| **Sort externally** | Every list was sorted by address and read in order already. The levels and the verdict stay the same. |

None of the losers was built. The sort is our own, of some 300 lines, since its pages must go through the node's disk
layer (for the simulator, and to book room), share one limit among jobs, and be read from any address by many pulls.

Long jobs run on the disk's threads, four at a time. On the threads that verify blocks, one hung disk would have stopped
the node's other leaders.

**Why R16 to R18 still hold.** What is sent to each address in each level is unchanged, and only where it is kept
differs. One thing is new: a pull that fails half way cannot take back what it has added, so it goes on from the address
that it had reached. That is exact under a new leader, whose list is the same, and after a split, since for each address
the heirs together send what their parent did. A page that does not match its checksum is never counted by.

**On a full disk** pages stay in memory beyond the limit. Refusing would leave a full grid full for good. Our first
version let the file take all the room that a compaction may. The story of a grid that is full of tiny blocks then never
finished its round: the file had taken the room for the verdict, and is kept until the verdict is written. So it now
leaves as much free as the disk's logs and checkpoints take.

## What counts towards a split

Weighing metadata nine times, as it weighs on the disks, would still let a supernode of tiny blocks reach 122 GB of
index at the default of 1 TiB. So it counts once towards `--split-at`, and has a limit of its own, of 4 GiB. The largest
key is left out: its versions all hash to one place, and would make a supernode split until its prefix ran out of bits.
The room that blocks' entries and children need was booked already. A story now shows that for pointer blocks too.

## Measured

All on a machine of 32 cores with a load of 45 to 95 from other work, against 5139007. The new code was c426fae or, for
the attack, ae484e2; `round_cost` also had the later changes to the cursor and to merging.

| | Before | After |
|---|---|---|
| The attack, on nodes of 700 MiB | 8 of 16 nodes die | None dies. The leader's peak is 105 MiB, and `gc` takes 4 s. |
| `round_cost 2100000`, median of 9 rounds, run side by side | 0.82 s (0.71 to 1.55) | 1.00 s (0.79 to 2.32) |
| `gc --audit` of 1.6 million new blocks in one supernode, on tmpfs, once | 6.8 s | 9.7 s |
| The leader's peak memory then | Rises from 549 to 649 MiB | Stays at the 507 MiB of the writing |
| The temporary files on its disk, at their largest | | 470 MiB |

In the attack's run, 34 of its 225 writes were held back for a checkpoint, so it stored 7,640 pointer blocks.

**So an honest round is slower, by about a fifth,** or 0.12 µs for each change of count. The lookups in the index are
the same, and each row is now also encoded, checksummed if it spills, and decoded. A first version that merged short
lists into long ones and decoded every row that it skipped took 1.3 to 2.6 s. Remembering the last shard for lookups in
order gained nothing that we could measure, and was dropped.

**Random runs find it.** With a sorter that never flushes, which is the old code's way, 22 of the seeds 0 to 299 fail
the check of buffers. With pages that never spill, 44 of the seeds 0 to 199 fail the check of pages. The check reads
gauges that the buffers and pages keep of their real sizes. It does not see an allocation that has no gauge.

**What still grows:** some 100 bytes for each page of 128 KiB, and about 110 bytes for each pointer block in the log
while a checkpoint is written, both by arithmetic. And the index itself, which is in memory by design.
