# Terminology: one meaning for each word, and checked documents

*2027-01-04*

> **Partly overturned.** The project's private words, and the glossary of them, gave way to the field's standard terms
> ([083](083-renaming-to-standard-terms.md)). The checks of the documents remain.

## Words

The code had grown in parts, and each part had reached for the same plain words. We listed the names of all types, the
commands' help, the metrics and the `.proto`, and looked for one word with two meanings. Older entries of this journal
use the old names.

| Word | It still means | It also meant | Which is now |
|---|---|---|---|
| hold | What keeps a version until an administrator lifts it | A backup's request that the epoch wait | `Postpone`, `--postpone-at-most` |
| domain | Who shares blocks | The S3 endpoint's name in the DNS | `--dns-name` |
| amendment | A change to what is said of a version | The difference between two maps | `MapDelta` |
| beat | When leaders send | A message of the gateway's pulse | `PulseReply` |
| piece | Some bytes of a stream or a run | Where a fragment lies | `FragmentSpan` |
| shelf | The cache onto which an SSD is read | A lock on a checkpoint's runs; a token's part of the log of deeds | `runs_lock`; `Account` |
| ledger | The receipts of a backup | A disk's file lengths; the simulator's record of calls | `Sizes`; `Transcript` |
| outbox | The blocks that a backup is about to write | The frames that wait for a connection | `SendQueue` |
| holder | A disk with fragments | Whom a certificate is for | `Subject` |

The first two were the worst, since users meet both meanings: one table in `docs/security.md` had both. Bounds were half
`MOST_` and half `MAX_`, and are now all the latter.

Some doubles stay, since each sense is the usual one in its place and no sentence needs both. A leader *releases* a
file, and `gridvault release` a legal hold, which is the lawyers' term. Data is *rebuilt*, and so is a registry. Keys
and addresses both have a *prefix*. A *run* is a checkpoint's file and a program's. A *survey*, a *roll call* and a
*census* looked like three names for one thing, and are three things: of one supernode's files, of the nodes, and of a
stopped grid's disks. The [glossary](../docs/design.md#glossary) now has them.

## Documents

`docs/format.md` said that it was enough to write a recovery tool from, but for every structure it pointed at a Rust
type, and nobody had tried. It now has the layouts. Prose would have drifted from the code at the next change, so [the
tool that we then wrote](../examples/python/recover.py) reads its layouts from the page, and CI runs it on a killed grid
with three disks gone. We also ran it once on 30 supernodes that had split, with checkpoints. It is not shown an
alternative that those grids did not write, such as most kinds of `Error`, so a wrong line there would go unnoticed.

We expected the tool to need the map, and the state machine, to choose among logs. It needs neither. Fragments carry
checksums and blocks are named by their hashes, so it can gather every place where a block has ever lain, and try them.

`scripts/check-docs` checks links and the files that documents name. On its first day it found two paths that had just
been moved.
