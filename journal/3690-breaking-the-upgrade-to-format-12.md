# Breaking the upgrade to format 12

Logs now hold decisions ([3400](3400-the-log-holds-decisions.md)), and old records are replayed by frozen rules
([3401](3401-old-formats-leave-by-a-checkpoint.md)). This is an attempt to make that lose or change something, on real
processes, by a model that wrote none of it. The new programs were those of e581ca53, 58a17454 and bc8dc5fd.

## The method

An old release filled a grid with streams, directories, dated keys, locks, deletions, a failed job, a revoked token, a domain
that was removed and made again, and S3's versions, markers, holds, tags and an open upload. Before and after the upgrade,
the old client printed `ls --versions`, `ls --unfinished`, `overdue --all`, `token list`, `domain list` and `log`, and read
every stream and object. S3 listed its versions, tags and parts. These were compared, but for the audit events of those reads.

## What held

Each row is one run, unless it says otherwise. All were small: at most 14 nodes, some 400 versions, and 400 MiB.

| Case | Result |
|---|---|
| 9 of 12 nodes start after the upgrade, and the others later | Equal. `domain list` leaves out the usage meanwhile, and says so. |
| Two of 14 nodes die at different times, and the rest are killed. The two return with old disks after new backups; then three others die, twice. From 9d180e52, from 0.2.0, and from 0.2.0 through 9d180e52 | Equal; but see 0.2.0's `log` below |
| All are killed under three writers while one node is paused, and five more times within 1.2 s of their start. From both releases | All 306 and 390 confirmed versions are whole, no deleted one is back, and no `put` of the old client failed |
| With etcd, killed while 2 supernodes become 8; two runs, one of them with a split under way | Equal |
| A grid that is at its `--node-capacity` | Equal. It is not *settled* until it has room, though it was before. `rm`, `gc` and a backup then work. |
| A file system with no free byte | It starts, lists and restores, as 9d180e52 does. Equal once there is space. |
| One node and the S3 endpoint are left running the old program | Equal, and backups go on. The old program refuses a converted disk. |
| Locked and sealed directories in domains that are half removed, over their quota, or require a secret | It settles, they restore, and a forgotten secret is refused |
| An unfinished backup of 200 MiB, and three collections | Both clients then send under 4 MiB of that data, and the unfinished root goes |
| A second site that is upgraded first, or last, with `sync --deletions` of both releases | The sites agree. A deleted copy stays deleted, and a domain that was made again is refused. |
| Uploads that were open during the upgrade | They complete, and read back right |

## What did not

**`sync --deletions` of 9d180e52 meets the new rule on markers.** Both cases were seen twice or more, and neither on grids of
9d180e52. Today's `sync` ends the second. Nothing is lost, and the run fails aloud, though it blames a quota.

- It deletes copies side by side. If the source has purged objects with their markers, a marker may come first and is
  refused: 5 and 7 of 8 were. It exits 77, and the next run finishes.
- It names as a marker's successor a version of the first grade that will do. If the undeleted object is empty and an older
  one is not, that is not the version which would show. Every run exits 77, and the mirror goes on hiding the object.

To accept any older successor would reopen the hole that the rule closes, only for an old program's sake. So the changelog
says to upgrade `sync`.

**`log` of 0.2.0 fails on a `configured` event,** which the replay of a format 10 log adds for each bucket. It does so on
9d180e52 too. By the code, a checkpoint of 0.2.0 has no such event, so two peers can differ in it. That was not shown.

A wrong guess: the steps of a removed domain's locked versions would be refused for ever, and the grid never settle. They
are added under the retention's own grant, which no removal revokes.

**Not tried:** power cuts, bad sectors, a stand-in that lacks its checkpoint, lifecycle rules, virtual disks, formats before
10, and tables that are full enough to drop tombstones, jobs or events.

## The fault tests that cce928cc changed

- `tools/faults` sends the same requests and judges them alike.
- `send_extremes` in the simulator lost two requests that the enum cannot express: an empty one, and a retention with another
  version's lock. The test of all combinations in `grpc/src/requests.rs` refuses both, and two other bad requests took their
  places. It is as strict.
- `r19_an_amendment_weighs_no_less_than_it_adds_to_the_manifest` has no successor. The code is right by reading: a batch
  weighs the encoded decision. But no test shows that it is weighed after it is decided, or that a deletion of
  `MAX_DELETED_RUNS` runs fits into a batch. That is less strict than before.
