# 4013. Breaking the cures, and the changes for speed

The cures of the last known losses, and then each change for speed, were read for ways to break them. The likeliest were tried on real processes, by a
model that wrote none of them. Unless a row says otherwise, a find showed at least twice, and passed with its trigger left out.

## Found

| What happened | Cause | Cure |
|---|---|---|
| A mirror gave up its last good copy for an `append` token's. | It did not heed the mark for awaiting the source. | [4010](bugs/4010-a-mirror-took-an-awaiting-copy-for-a-successor.md) |
| `gc --erase` named folders that had been deleted. Seen in one drill, and then by a test. | A node looked only when it started. | [4011](bugs/4011-the-drill-to-its-end.md) |
| After `expire`, `get` gave the older of two grids' versions, where it had refused to choose. Seen at both sites of one run, and then by a test. | The only sign of the doubt had been deleted. | [4012](bugs/4012-a-deletion-ended-the-doubt-about-the-newest.md) |
| FUSE's made-up zeros were still stored, in 10 and in 3 of 20 backups. | Another program's `open` emptied the cache, which was the evidence. | [3920](3920-direct-reads-on-fuse-and-their-proof.md) |
| The `sync` of 9d180e52 copied only a cut pipe, and exited 0. | It judged the target's policy itself, and knew no mark. | Its copies are refused. |
| After a failed write-back, the same `restore` or `get --in-place` exited 0, and the drive had other bytes. So did one to a device with a stale cache. | The comparison read the page cache. | cef6b22b |

## The seven rules

The rules of [3490](3490-a-sources-failure-never-passes-for-its-end.md) to [3521](3521-a-report-is-a-lower-bound.md) were each to get half an hour. **None did.** All
seven shared one hour with the drill, three cures and their builds, and the minutes below are estimates. [3650](3650-breaking-the-rules-on-series-proof-and-copies.md)
and [3670](bugs/3670-a-short-read-was-stored-as-zeros.md) have the earlier tries.

| Rule | Minutes | What held |
|---|--:|---|
| A source's failure never passes for its end | 6 | The second cure for FUSE, beside a program that opens the file and one that maps it. The cure for hard links was only read. |
| A backup states its series | 5 | A missing mount at or below the top displaced nothing, with key and path both new. A token that stored plain text and then sealed was refused. |
| What nobody has proved displaces nothing | 8 | 30 small backups that waited 15 s for a dead leader, a dead peer or four dead peers were all dated by their starts. The old `expire` was refused. |
| In doubt the second site keeps | 12 | With an unordered newest version, `get`, a range, `--at`, a mount, and S3's attributes, copy and part copy all refused. `ls`, S3's listings, `verify KEY` and `--last-known` go by the stored order. |
| A command exits 0 only once its rule holds | 8 | 14 erasures left no byte: four on slow disks under four writers, and ten on an idle grid, four of those while it made stripes. |
| A report is a lower bound | 5 | After a restart of all, `node forget` took four dead nodes of an 8+4 grid in 6 of 6 runs, and refused in both that also had 9+3 data. The race of [3631](bugs/3631-a-growing-log-failed-a-self-survey.md) still has no scenario. |
| S3 refuses a host that it does not know | 2 | Only read. |

The check of two sites passed, with seed 40101 for 300 s.

## Restores over what is there

`restore --delete` ran on 186 random trees, with odd names and random patterns. It deleted nothing from an unchanged source, nothing that was excluded, and all
else that was new. Former mounts, bind mounts, a folder that had become a link, and ten choices of paths were right too. `get --in-place` gave the right bytes
in 48 files and 48 devices, sealed and plain, and left each device's rest alone.

## Real power cuts

The outside check killed processes, and so could never see a missing sync.

| Option | Verdict |
|---|---|
| `dm-flakey` or `dm-log-writes` | This kernel has no device mapper. |
| A FUSE drive that forgets unsynced writes | It would test our model of a file system, as the simulator does already. |
| **ext4 on a loop device, shut down without flushing its log** | Built, as `--disks ext4`. Each cut also writes a file without a sync, and counts only if that is lost. |

A node takes a drive for a hard disk by the time of its syncs. So `--disks hard` has `strace` delay each by 12 ms, which also widens the time in which a cut matters.
What the loop device has been given is never lost, so a missing flush of a drive's own cache goes unseen. On disks of 400 MB few segments fill, and only 2 of
196 that one run's cuts left were in reused files.

## Runs of the outside check

Each is one run, on 15 or 16 nodes, at a load average of 70 to 135. No run lost data or gave a wrong answer.

| Program | Seed | Disks | Phases | Outcome |
|---|---|---|---|---|
| The journal's changes, before they landed | 40103 | hard | `power-cut`, `blackout`, `full` | All kept |
| The first budget of a disk's time | 40104 | hard | `drain`, `kill` | **The drain and a `gc` did not end in 300 s.** Without the budget they took 25 and 58 s. A rebuild took 174 s. Stopped there. |
| Sidelining, before it landed; two runs | 40105 | memory | `rot`, `slow-node` | **One run never settled,** and in both `inspect` left the sidelined disks out. See [3861](3861-a-slow-node-stays-out.md). |
| e5410a71 | 40105 | memory | The same | All kept |
| e5410a71 | 40104 | hard | `drain`, `kill` | All kept: the drain took 23 s, the rebuild 55 and a `gc` 126. |
| e5410a71 | 40106 | memory | `peak`, `split-grow`, `drain`, `idle` | All kept |
| e5410a71 | 40107 | hard | `idle`, `slow-node`, `blackout` | Stopped after 628 s, with none broken. But the grid took 77 to 152 s to be healthy after each fault under load, and a `gc` amid them did not end in 300 s. Without the budget, the slowest of other runs took 11 and 18 s. **That is open.** |
| 35f84a90, at a load average of 27 | 40108 | ext4 | `idle`, `blackout` | All kept. That stripes were being made during the cuts was not observed. |

## Healing after an abandonment is open

Thirteen nodes stored files of 40 MiB. Six died, and their supernodes, about half of all, were abandoned. Each file was then stored again, and also given to
`put --base-version` for the versions that had kept their keys.

| Program, five grids each | Versions | Healed by the new backup | Only by `--base-version` | Still broken |
|---|--:|--:|--:|--:|
| 1fa3cd80 | 27 | 23 | 1 | 3 |
| e5410a71 | 19 | 6 | 0 | 13 |

So the changes for speed have made an old gap much wider. The cause was not traced. A lost pointer block can be made again only if the same data gives the same
homes, and the rules for bundles and for pointer blocks have changed. With `--placement exact` all 6 of 6 were healed, where the default left 7 of 7 broken.
