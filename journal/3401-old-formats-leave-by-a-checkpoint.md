# Old formats leave the disks by a checkpoint, and not at the mount

## The problem

Logs of formats 5 to 11 hold root requests ([3400](3400-the-log-holds-decisions.md)), which must be decided as their own
release decided them. One peer may have a version in its checkpoint and another in its log, and both must come to the same
(R3). The old rules were flags inside today's, so each change of a rule had to think of three formats.

## The options

**Rewrite each disk when it is mounted.** That was the plan: load the checkpoint, turn each batch into one of today's, and
replace the files. It would let `Record` forget its old variants. It was not built, because reading the peer's code showed
three kinds of disk that cannot be rewritten:

- A stand-in takes batches before it has fetched the checkpoint that its log follows ([030](030-failover-without-copying-the-checkpoint.md)).
  A request cannot be decided without the state before it.
- A log may go on in bad sectors, which may yet be read.
- A full disk has no room for a second log.

Each would have to drop its log, or keep an old one after all. But such a log may be the witness of an acknowledged batch
(R5), and peers copy logs from each other as bytes, so one old log anywhere needs every reader to know the format. Also,
all disks would run the same new code at the same moment, and each destroy its only old copy.

**Read old records in one module, and trim them by an ordinary checkpoint.** This was built. `protocol/migrate` has the old
layouts and a frozen copy of the old rules, which acts through today's effects. Whatever it reads sets
`State::converts_through`, and a checkpoint is due while any owner's is older than that.

| | At the mount | By a checkpoint |
|---|---|---|
| New states after a crash | A disk half converted; a log without a checkpoint | None |
| A batch that may still be void | Must be translated, and kept out of the checkpoint | Never in a checkpoint: a leader writes one only in an open term |
| Old copies go | On each disk by itself | Once all 12 peers have verified the new one |
| An old disk that returns | Converts itself | Catches up as any does, and calls for one more checkpoint |
| Left in the state machine | Nothing | Four variants of `Record` and eight of the rows, which only lead to `migrate` |

The price is those variants, and that a supernode with fewer than 12 peers up keeps its old records until it has them.

## How the old rules are held still

They share no decision with today's, though they look alike: about 400 lines that must never be tidied into one.
`migrate/fixture/make.rs` had 9d180e52 itself replay 16 random logs of 300 requests each, in formats 9, 10 and 11, and
store its answers and its checkpoints. A test replays those logs, and compares every table.

## Found on the way

The first term after an upgrade from format 10 added `RecallJobs` behind its `BeginTerm`. The state took a batch for one
that follows an unacknowledged batch only if `BeginTerm` was its *only* record, so in that term the blocks of a last batch
in doubt were not marked damaged (R6). `RecallJobs` now comes first, and `BeginTerm` must be the last record. Old logs mean
what they meant.
