# 1140. Attacking the changes after 0.1.0, on real processes

Each earlier search found lost data in code that had passed its tests. So each change was attacked as it landed, through the
command line and S3, by somebody who had not written it.

## Two checks that stay

**Fixtures of old releases.** Stored types have no field names, and every other test writes with today's program. So d86f5c5 and
128ae735 each wrote a grid with every kind of backup, which is kept as an archive of under 0.5 MB. What each must restore is computed from the
input, and not from the old program's restore. Building the old releases in the test would have taken minutes, and a full clone.
The archives have no ports, since two tests on one fixture would otherwise join each other's grid. Locks last a century, and
the test also passed with the clock ten years ahead.

**The outside check** is now in `tools/outside-check`. It gained backups that are open while peers fail, six peers down, old copies of all
disks, a blank folder, `expire` and `--last-known`. Against 128ae735, the first of those found one acknowledged backup that could not be
restored, among 28 that were open. That is a weak signal, so one pass of that phase proves little by itself.

At d0cbe01b, a debug build on a machine with a load of 66, seed 1355 kept all 48 promises in 16,630 calls. That was its only run.
The slowest of 200 restores in a crowd took 234 s, and the median about 96 s, on links that could carry them in 80 s had repair and the other clients
not shared them. At d425246b, with the phase for old copies added, seed 1418 kept all 49 in 17,167 calls, also in its only run.
Its slowest restore in the crowd took 210 s.

## What broke

| Attack | Result | Since |
|---|---|---|
| All machines restart, with disks from copies and etcd intact | While the coordinators stood by, `get` gave the old version, or exit 3, in 3 of 4 runs | Mended: 4 of 4 exit 75 |
| Then the originals are put back, as the manual said | Idle supernodes had gone on with the copies, and now refused the originals: 1 of 21 backups restored | Mended: 21 of 21 |
| A directory's later night, with a supernode down that has part of its last catalog | Exit 75, though its key can be written, and with `--read-all` too | Mended: 8 of 8, in 13 s |
| A node whose only drive is not mounted | Its gateway accepted connections and said nothing, which cost a client 1.5 s | Mended. `status` still names no folder. |
| Root's `disk init`, killed before its `chown` | The identity stayed root's, and a second run did not mend that | Mended |
| An open `put`, after four peers were given up | It waits out its timeout and exits 75, where waiting cannot help | Reported |
| All clocks step 60 days ahead | No lock ends, but the 7 days of an `append` token's probation do | Reported |

The second was missed by my first eleven runs on old copies, which wrote to every supernode so as to see more stale answers.
It takes a supernode with nothing to lose. A busy test is not always the harder one.

## What held

| Change | Attack |
|---|---|
| Typed roots, retention | Clients of 128ae735 and of today on the same keys. `ls`, `files` and `expire` agree, but for probation. |
| The upgrade | 17 grids of 128ae735, stopped or killed amid backups, splits, growth, drains and wiped disks. No backup was lost. Since the receipts' key changed, one that is open across the upgrade may fail. |
| The commit check | 14 runs of 46 commits (old and new `put`, directories, S3's completions and copies) while peers were killed, frozen, wiped or lost their files, some with no coordinator. Every acknowledged one restored. |
| Going round a supernode | Files, pipes, directories and S3 under both placements; then the nodes return, old versions go, and `gc --audit` runs. All bytes were right. |
| Seven disks | 12 grids lost 4 to 8 nodes, which were given up as far as that was allowed, and returned after new backups. Nothing was lost. |
| `coordinator form` | Several at once, after a lost registry, and a second grid that was then undone |
| `disk init` | Races, kills, a full file system, 19 drives mounted late, and a drive swapped under a live node |
| `--last-known` | Prefixes, domains and revocations hold, also with two nodes up and no coordinator |
| Locks | All clocks 60 days ahead and back, against `rm`, `--replace`, `lock`, `expire` and S3 |

Rot on four disks in a container that nobody has read still lets a backup commit, which is a stated limit. A failed read in one container
does not make the grid look at the others of those disks, so one backup after the failure may not heal all.
