# A review of the client that builds on a base

*2027-01-05*

## The problem

The backup pipeline had been rewritten in a day, and only its author's chosen cases had tested it. So someone else read
it, and wrote random nights against the fake grid (`crates/client/tests/backups/random.rs`). They mix odd windows and
chunkings, repetitive data, edits, races, splices, failed and delayed calls, lost leaves, and a garbage collector that
kills whatever no root or receipt protects.

## What was found

No run stored a wrong byte, or acknowledged a tree that was not whole.

| Finding | How | The options, and the choice |
|---|---|---|
| **Every call of a client could hang for ever.** One call searched for a live gateway under a lock. A splice's calls are in a stream that nobody polls while the window is full, so one of them could keep the lock from the writes that would have made room. | 9 of the first 1,000 seeds | Running the splice's stream in a task would mend one caller. The search is now a shared future, which every waiting call drives. |
| **A splice could copy all its parts.** A part's leaf, whose data the splice does not have, followed an identical leaf of a seam to a home where that was not stored yet. | Counting the fallbacks in seeds without any loss or short epoch | A leaf without data now moves only to where the base has it. |
| **A sparse stream kept the source's buffers alive.** A repeated leaf takes next to nothing of the window, but its one neighbour with data holds their whole buffer. Leaves of a short period were not even seen as repeats. | Reading | Copying every leaf would cost all streams. Only a segment of which a quarter is repeats is copied. |
| **A hostile base could take 256 MiB.** Its pointer blocks were read 256 at a time, and each may have a MiB of data. | Reading | Below the top, a block with children and data is now refused before it is decompressed, in restores too. A base that cannot be read is not tried again. |
| **A base with a leaf at two homes was healed at one.** | Known | Asking for every copy would need writes that have no parent. Each segment now takes the nearest copy, so both stay in use. |

## What held

The rule by which a fenced mount's word voids a last batch (R5, [085](085-evidence-about-unconfirmed-blocks.md)) was
checked by reading. A mount notes a batch before every reply that reports it, under the lock that a fence takes too.

## Left

- A stream of under about 4 MiB has no base, so it heals only copies that are at their own homes.
- Two copies within one segment of the base are still healed at one home. So may be those of a stream so periodic that no
  anchor tells the place.
- By reasoning, a hostile base of tiny leaves can make a backup read several times as many bytes of pointer blocks as it
  has data. `--base` does not shut such a base out.
