# 1940. The manual, from 44,000 words to under 35,000

[1661](1661-a-shorter-manual.md) cut the manual mostly by shortening its sentences, and the features that followed brought
it back to 44,059 words (`wc -w *.md docs/*.md` at 259f3494). By then it was terse and still long: most sentences were
true of a rare case, and a reader could not tell those from the ones to act on.

| Option | Outcome |
|---|---|
| Shorten the sentences again | Not tried. That had made the pages hard to read. |
| Move reference text into the tools' READMEs | Not tried. It would only change the count. |
| Cut whole things | Chosen: 34,600 words |

What went is what two pages both said, what `--help` or the `.proto` says, refusals whose messages explain themselves, and
tuning figures that nobody can act on. The largest cuts are design.md (6,445 to 4,385), directories.md (2,323 to 1,447),
api.md (2,095 to 1,254) and operations.md (2,873 to 2,073). The layouts and the upgrade steps stayed. Several rules gained a
first sentence that names the danger, and the words that they share moved to "How a grid works".

`scripts/check/docs` fails beyond 35,000 words. The cost of the cut is that some rare behaviour is described only by its
message and its test.

## Details that left design.md

[1662](1662-corner-cases-of-the-rules.md) has the older ones. These are as of 259f3494, and are not kept up to date.

### R10. A loss does not spread to new backups

A receipt may be hours old. So a gateway checks a root's tree before it sends the root on: **for each block, there was a moment after the
backup asked to commit when enough working disks held it, and no loss of it was known.** No clock is involved.

| Blocks | Evidence |
|---|---|
| Those that come in one call with the root | Their acknowledgements |
| A tree of up to 12 blocks and 512 KiB | Each block's leader has the disks attest (R6) |
| A tree of up to 32 MiB, on up to 48 disks | A *roll call* of those disks alone, unless many commit at once |
| Any other tree | The next roll call of the grid |
| Those in a supernode that has failed that roll call | The gateway finds them in the pointer blocks, and asks their leader |

A roll call of the grid asks each node once, for all backups that are waiting, at most 0.6 s after the last. Without a coordinator each gateway takes
its own. A supernode passes if its leader knows of no loss, nine owners know of no later term, and nine disks work of each set that holds
a container. That costs a disk at most two reads a second. Only a scrub or a restore finds rot.

A lost block refuses the root, and one that is out of reach makes the backup wait. Hits only try to spare a backup that: while a supernode
fails roll calls, they are checked too, so that a client sends lost leaves while it has their data. A backup gives the blocks of a supernode
that is down other homes. Only a key that lives there waits.

A read that fails quarantines its container (R6). The map, or else the owners' disks, remember that for later leaders. A client is told
that a block is lost only once the grid has recorded it, and no silent or returning disk could make up for it.

### R13. Background work has a budget

Background work is charged to the *budget* of every node that it touches. Containers with the fewest fragments are repaired first, and charged
less. Waiting for the budget is no failure. A scrub pass begins every `--scrub-every`, with the files that have waited longest, and reads the
device and not the page cache. Each disk scrubs at an eighth of the budget, beside the node's other work.

Work that backups wait for has no budget: the check of a term's last batch (R10), a checkpoint once the log is half way to its limit (R19),
and whatever frees space while backups run and an owner has under 5% of its room left.

Compaction begins ahead of need. A container is rewritten at this share of garbage, or at twice as much while backups run and 5% are left:

| Room left on the fullest owner | 30% or more | 20% | 10% or less |
|---|---|---|---|
| Garbage | 25% | 15% | 5% |

A full disk refuses only new blocks and condemned ones. It keeps a *reserve*, with which a full grid can still delete, collect and compact.
Work may use the more of it, the more it helps to free space. Of a file system of up to 8 GiB,

| This | Leaves free |
|---|---|
| A repair, which uses the reserve only if a container lacks two fragments or more | 1/12, and room for a checkpoint |
| A rewrite that leaves the disk fuller, or a repair of a container with no fragment to spare | 1/16 |
| A rewrite that frees space on the disk, or mends a file | 1/32 |
| A checkpoint | 1/64 |
| A log | 1/1024 |

Leaders plan only what fits on every owner. Where room is scarce they all take it from the disks in one order, as locks are taken.

Other programs can fill the file system, but a lookup needs a term, and a term needs its peers to save a map and a promise. So each disk's
journal has an *overflow*, allocated beforehand in at most an eighth of the file system. Commits without fragments go there until there is space.

### R22. An abandoned supernode starts again, empty

An operator may *abandon* a supernode while under seven of its disks answer. With seven, that would be a way round locks. The supernode begins a new
*life*: an empty chain on 12 working disks. The map records that for good, and each disk sets its files of the old life aside. No term, version, token
or domain gets an old number again. The tokens in the longest log that is left stay, and the rest are revoked.

Its references are gone, and other blocks still point at its own. So rounds *recount* from the roots, and pass over the blocks that it lacks. Writing
such a block again heals every tree above it.

| Until | The grid |
|---|---|
| Receipts from before have been counted (three rounds) | Kills nothing, and makes an *orphan* of each block that it would condemn |
| Three rounds in a row miss no block | Recounts, and has the supernode fail every roll call (R10) |
| 30 days have passed, or `gc --free-orphans` | Keeps the orphans |

### R23. A copy is the same version, and absence is not deletion

`sync` copies a version to a second grid with every block at its old address. So a domain can have other grids' salts beside its own,
but none that another domain has or could get.

- A copy has its original's id, so a key never gets it twice. It comes before the oldest version of its key that has a later date, and is dated no later
  than its arrival. A version that is written here always becomes the newest.
- False dates would steer retention, so only the role `copy` and an administrator may write a copy.
- A deleted copy leaves a tombstone, and is not copied again.
- A deletion follows only to a copy of that very grid and domain. The source must have listed all its keys, must deny having the version once more, and
  must not have abandoned its supernode since. No copy may have failed in that run.

### Restores

A new block lies on nine disks, and a striped one on one or two. It is read from there and checked by its digest. If such a disk fails, the same stretch of
nine others is decoded. If the digest fails, whole fragments are read, whose checksums show the rot. Repair and scrubs treat a stripe as one block, its dead
parts too. If it has too few good fragments, its blocks count as lost, and repair moves out those that can still be decoded.

Blocks that are written together lie together, and compaction keeps that order. A gateway asks each disk at once for all that a read wants of it, and the
peer reads ahead into the page cache. Reads are hedged: if a holder takes three times as long as most, its fragments are decoded from the others', and if
a leader is silent for 0.4 s, its peers say where the blocks lie. A holder whose read fails without a proven bad sector counts as silent, so the block is out
of reach and not lost.

## When a leaf is stored whole

| Case | Why |
|---|---|
| Less than a quarter of it is found in the last backup of its key, of a key that differs only in a date, or of `--base` | It would save too little. |
| Deltas would save under a quarter to a third of what is new so far, and under 1 MiB nearby | A whole leaf is quicker to restore, and can be healed from its data. |
| The grid had the old leaf from another key, or a series without deltas finds the new one there | Clones get the same updates, and share only whole leaves. |
| The cache is lost, old or full | The sums are missing for one night. Unchanged leaves are still recognised, if this token wrote the last backup. |
| The grid suspects a loss, or a supernode is down | A base might be missing. Unchanged deltas are then stored whole too. |
| The stream has under 4 MiB, comes through S3, or has a secret without compression | |

A chain has at most 4 deltas and 32 blocks, and its deltas hold at most three fifths as much as its whole leaves. Beyond that, a delta
builds directly on those whole leaves, or the leaf is stored whole.
