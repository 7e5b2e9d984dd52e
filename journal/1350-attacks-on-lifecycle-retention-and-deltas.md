# 1350. Attacks on lifecycle rules, retention and deltas

**Problem.** Three new mechanisms delete data or make it depend on older data, and only their authors had tried them. Each was read
beside its page of the manual, and then run on local grids of 12 node processes, at ba560272 or a build from just before it.

## What broke

| Fault | Steps | Cause |
|---|---|---|
| `verify` skips its scrub just when it is needed | Four disks rot, and a restore fails. Run `verify`, and then the backup that it advises. That exits 0 and does not restore: five times in a row in one run, and in all six tries of another. Without the failed restore, the first backup is whole. | In a grid that is in trouble, `verify` first reads every backup, and returned that error before it asked for the scrub. A read stops at its first lost block, so the other rotten containers went on giving hits. |
| A lifecycle rule's marker hides a newer copy | The second grid expires objects after 30 days. One is overwritten in the first grid, and the rule expires the old copy before the next `sync`. The new copy is hidden at once, and deleted as noncurrent two days later. A `sync` back hides the object in the first grid, which has no rule. | Copies are placed by their dates, and the marker is dated when the rule ran. It was also copied like a user's deletion. |
| An exemption that matches nothing | `domain set --keep-all` with the prefix `legal/*`, `/tax` or `mail` and a blank exits 0. The domain's policy then deletes two of each key's three versions. | Any text was a prefix. |

The steps of the last two pass at 273fec64: a rule spares copies, and such a prefix is refused. The first still failed there, going by its
unchanged code. So did the mirror image of the second, in a run: an object is overwritten in the second grid on day 29, and the first grid's rule expires the
original before the `sync` back. That marker hides the new version in both grids, and the first then deletes its copy.

## What held

| Attack | Result |
|---|---|
| 18 and 40 nights of eight series (file, pipe, directory, dated keys; plain and sealed), with `rm`, `gc`, ranges, `sync`, six rounds of killed nodes, killed and simultaneous clients, and caches lost, damaged or rolled back | 1,341 restores, all right |
| The base deleted and collected four times in the middle of a piped backup of 100 MiB | Right in four cases, and so is the next night |
| One key and one cache for two grids and two secrets or none, over 60 nights | All right |
| 22 nights of 120 files that are edited, renamed, copied and cut, under `--keep-last 1` | All right |
| A version with deltas through S3's get and copies, `mount`, and a client of 0.1 | Right. The old client is told to upgrade, and can still back up to that key and restore that. |
| `--replace` and `gc --erase` | A marker in overwritten bytes was in 35 files before the erasure, and in none after |
| Lifecycle rules beside holds, governance, suspended versioning, odd prefixes, backups, late copies and copied rules | As documented |
| 500 overwrites as 1,000 objects expire and a node is killed | Every overwrite stays, and every other object goes |
| Retention beside `rm`, `lock`, a late copy, nested prefixes and empty directories | As documented |
| 12 clients of 100 MiB through 12 gateways, with a quota of 40 MiB | All exit 77 at 131 MiB, within the stated bound. `gc` frees it. |
| Six writers of 10 bytes to 31 MiB, with `gc` and 19 kills of up to all nodes and coordinators | All 316 backups restore with three nodes down |

**Wrong guesses.** The backups that did not restore looked like a fault of deltas, until `--whole` showed it too. They then looked like
the known limit that only a scrub finds rot. The clue was a `verify` that took half a second in one run and five in another.

**Not tried:** disks with bitmaps, `recover.py`, frozen leaders, a policy that changes within a pass, and quotas during a failover.

**Since mended:** `verify` scrubs although a backup is known to be broken, and a rule's marker hides no copy (1286). All three reproductions
pass. The project has no test of its own yet for the scrub, or for the marker after a failover.
