# 4340. An outside check of failover and upgrades

The tester wrote neither feature. The check took 40 minutes: reading the code, and then local grids of 12 to 15 real processes,
with the programs of 0f39d1ef and 20386733. The last find came by chance, and the others from reading.

## What was found

All are in the [standby](../docs/standby.md), but the last. The first five cures were checked with the same scripts, on their
author's build.

| Find | Shown | Cure |
|---|---|---|
| A backup that turned ran `sh -c 'A \| B' <dump` again while the first `A` lived on, and took pieces of stdin. It stored 57 of 64 MiB, and exited 0. | Twice; not with `A` as the command | 5d96fa0d ends all that the command has started |
| A second run of `tar --listed-incremental` lacked the night's changes, and a command that read a file on descriptor 3 got nothing. Both exited 0. | Twice; not while the first site lived | 599e6d86 reruns a command only with `--rerun` |
| If each site was the other's standby in one domain, such as `default`, `sync --settings` followed no revocation there and exited 0. The twin went on writing. | Twice; not with all homes at one site | ae35282b |
| The first site's administrator could lock existing copies for 100 years, with no `--accept`. | Once | ae35282b |
| With any token of a tenant of the second site, that administrator could claim to hold its copies. The sync then dropped that tenant's quota and policy. | Twice; not without `--copies-from` | 599e6d86 |
| `upgrade --finish` said "cannot finish the upgrade" when the level had been raised and the coordinator had died. | 6 of 13 runs | 3adea817 rewords it; not checked |

The first try at the first find passed. Its `A` was blocked on a full pipe, and died of SIGPIPE. It must be at work between two
writes when the backup turns, as a compressor is.

A command that keeps state has still used it up when its backup exits 75, as after any failure.

## What held at the standby

- The guide's commands, with the first site frozen: a stream, a sealed one, a directory, a job and an unread pipe turned. `get`
  exited 75 and named the flag. `before` and `after` ran once, and a failed `before` showed at the standby.
- With 6 of 12 nodes dead, backups turned after `--timeout`, and reads did not. A pipe was stored whole, or exited 75.
- `overdue` was true at both sites during the outage, after the return and after each sync, or said what it could not know.
- A `write` client's file could not delete, replace, release, dismiss or lock beyond 400 days at the standby. The checks for a
  missing mount and a forgotten secret held there.
- 44 nights of a stream, a disk with bitmaps and a directory went to either site at random, half of them sealed. Between them
  came syncs in either direction, and a `copy` token's versions of the same keys. Every night restored, and after a sync both
  ways it was the newest at both sites. The files were fresh, so this says little about belief in their times.

## What held in upgrades

No acknowledged version was lost or wrong in 16 grids.

- `--finish` refused a node that was frozen, dead, or had just gone back.
- In 13 grids, daemons were killed 10 to 60 ms into `--finish`, under load, and started with the old release: the coordinator,
  five nodes, the coordinator and three nodes, or all. Five grids stayed at level 12 and went back whole. In eight the level was
  raised, and every node and the coordinator refused the old release. All then finished, and their lists of tokens were the same
  after another restart.
- After the finish came three old disks, an old registry with the old coordinator, and a lost registry. The old release would
  not rebuild, even with `--force`, and a revoked token stayed revoked.
- A grid went back after splits and a collection, with two nodes dead. It finished past three forgotten nodes, which then returned.
- A grid of 9d180e52 was restarted piecemeal, against the manual. It refused writes, and opened whole after a full restart.

## Not tried

Peers' states were compared only through what clients read. There was no etcd, no power cut, no node with several disks, no `node roll`
between releases, no S3, no network partition, and no probation that ran out. Every token was used only through the product's commands.
