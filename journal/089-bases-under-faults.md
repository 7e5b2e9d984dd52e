# Bases that are deleted, split and lost in the middle of a backup

*2027-01-05*

## The problem

The simulator's backups were a few KiB, and a stream that small uses no base. So no random run reached the client's new
path, nor [derived receipts](088-derived-receipts.md) as the client uses them.

## The decision

A theme, *nights*, in a fifth of the seeds. Making every run's backups larger would have slowed all seeds, and split
the small supernodes of the other themes dozens of times. Each night pauses half way, so that a mishap is sure to fall
between two derivations, and a mark counts it only if the backup had derived receipts before and then succeeded.

In the 414 seeds of `--seeds 0..2000 --theme nights --marks`:

| The base was | Backups |
|---|--:|
| deleted | 251 |
| deleted, and held through five epochs | 10 |
| on a grid that split | 86 |
| on a grid that suspected a loss | 58 |
| on a grid that lost 4 to 8 nodes | 106 |

## What was found

- **A small last version could fail every later backup of its key.** Its top is a leaf, and the client read it to see
  whether it was a pointer block. With its fragments out of reach that read was retried until the backup timed out,
  although the grid took writes. Found by reading, and kept as a scenario. A version no larger than one segment is now
  no candidate. A timeout on reading the base would also cover foreign trees whose pointer blocks have data, but would
  drop good bases just when the grid is overloaded.
- **A term that never ends, which is still open** (one seed, with wide trees on a slow link). Eleven peers copy a large
  last batch from its only holder, share its link, and all give up after 2 s, again and again. Waiting up to 15 s for a
  source that answers pings, with the source reporting a stalled disk after 2 s, cured the seed. But the overload test
  with hundreds of supernodes on hard disks then failed, with 3,537 terms ended, so that was not kept.

## Wrong guesses

- **That backing the same data up again heals any old version.** That is so with exact placement. With grouped
  placement the client must learn the homes of the lost leaves, and is sure to only from its base. Under dated keys the
  base is the latest date, whichever key is being written, and six seeds failed until the check named its base. That
  check still let a version stay lost if it was not its key's newest, since no other could be named. Now
  `--base-version` names any, and the check again demands that every version is healed.
