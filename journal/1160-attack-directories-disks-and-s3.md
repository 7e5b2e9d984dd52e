# 1160. Attack the cures for directories, disks and S3, and review the changed fault tests

Somebody who wrote none of [1100](bugs/1100-what-a-directory-backup-leaves-out.md) to 1104 or 1120 to 1123 tried to break them on real processes, each time with a
sentence of the manual in hand. Reading the code chose most attacks. The one finding in S3 came only from a recorded race.

## Found

| Finding | It takes | Mend |
|---|---|---|
| A drive that is mounted during a backup was stored without its mark. `--replace` then deleted its only copy, with exit 0. | A late mount, and a missing one the next night | 2035e2b9 |
| A file that is written through `mmap` behind FUSE was stored torn, with exit 0, in the place of a good version. | Plain use | 2035e2b9 |
| The usual list for macOS, whose `Icon` ends in two carriage returns, left out every folder named `Icon`. | Plain use | 2035e2b9 |
| `--exclude ./tmp`, typed in a subfolder, left out the top's `tmp`. | Plain use | 2035e2b9 |
| An emptied subvolume of btrfs failed each night as a missing mount. | Plain use | 2035e2b9 |
| With `/sys/dev/block` hidden, each new namespace read all files. | A container | 2035e2b9 |
| One file's listed name restored another file. | Two odd names | 2035e2b9 |
| An overlay whose backing file was written or swapped was stored wrong, with exit 0. | A careless `qemu-img` | c0b8b5ec |
| The manual lacked one case that the check of hosts misses: a key whose first folder is its bucket's name. | | e620ee22 |
| `CompleteMultipartUpload` and `DeleteBucket` of a versioned bucket both succeeded. The deletion had removed the upload's record, so the completion took the path of a retry, which did not look at the bucket again. | A race | It looks at the bucket there too |

The last showed in 2 of 225 completions of the second recorded run, and in none of 182 in the first. Aimed at, it showed in 3 of 75
races, and with the mend in none of 891. One clean run of a race proves little.

## Held

| Attack | Size |
|---|---|
| Appenders, `mmap`, `pwrite`, direct writes and SQLite in both modes, on ext4, XFS, btrfs, tmpfs, an overlay and FUSE | 168 backups, before the mends and after. No appender failed, and all others exited 1 |
| Sparse, reserved and fast logs, rotation, spools and saves by renaming, as root and as a user | 192 backups, all with exit 0 |
| Missing mounts: nested, under dated keys, with another host or token, with `-x`, with `expire` | Over 15 cases |
| Mounts that come and go during `--replace`, after the mend | 287 backups, of which 178 exited 0, each with all files |
| Unchanged trees in new namespaces, bind mounts, overlays and snapshots of btrfs | Not read again. This machine's `/usr` is: its image has whole seconds |
| Patterns against git; one list saved in 23 ways; the fuzz target, before the mends | About 65 patterns; 160,000 inputs |
| Single paths restored over links, files, full folders, mounts and a full disk | 28 cases |
| The released client and this one, each restoring the other's backups; uploads that the release began | `/etc` and 7 nights; 4 uploads |
| `--export-with` while `put`, the hook, the server or two nodes are killed, or two run at once; commit, rebase, copies, shrinking | 124 versions, each compared. A cleared bitmap was named at the seventh. A writable export that changed was refused |
| Odd names in copies and links, by boto3, awscli and rclone; altered links, bodies and trailers; restic | 35 names |
| Puts, copies and conditional writes racing `DeleteBucket` or each other, while three nodes are killed or frozen | 766 deletions, 1,414 puts and copies, 1,894 swaps |

**Wrong guesses.** Reverting to an internal snapshot should have slipped past the bitmap, but `qemu-img` refuses while there is one. A
mount that goes during a backup keeps its files and its mark. **Not tried:** libvirt, NFS, SMB, ZFS, LVM and a real restart.

## The fault tests that changed between 128ae735 and 6e420f8f

This was done by reading, except where it says otherwise. No seed or bound was eased.

| Files | Verdict |
|---|---|
| `tools/faults`, the simulator's rig, and tests that only gained a ticket, a flag or `disk init` | The same assertions. |
| Former expected failures, now in `ailments`, `settings`, `quarantine`, `unread_journals`, `probation`, `last_batch_without_room` and `committing` | The same seeds, and as strict or more. |
| `cuts`, `majorities`, `destruction`, `last_known`, `unreadable_pages`, `doubt`, `failures`, `failed_backups`, `wrong_disks`, `overtaken` | The promise became a refusal. Each asserts that, and the way out. |
| `attesting`, `malformed`, `bad_sectors`, `full`, `old_data`, `access`, `placement/tests` | They follow the check to the commit, or a new rule. As strict about what is still promised. |
| Both `disks.rs`, `odd_files`, `directories`, `test_multipart.py` | What went tested a mechanism that went. `--replace` has a bound of its own. |
| `two_grids` | **Weaker.** It kills a node so that 12 outnumber 11, and does not restart the second grid after the rebuild. Both were run by hand: at 12 against 12 the coordinator only logs it, the first grid's status says so, and all answers are right. |
| `link.rs` | **Weaker** beyond the promise: a refusal for a lost tree counts as an unknown outcome, so only `committing` checks that it never takes effect. |
| `last_copies`, the disk from before a compaction | **Weaker:** the case with a bad sector took the place of the one without, and exempts that container. |
| The expected failures of 953 and 928 | Deleted. Their successors are narrower: one of the probable cause, and one in the simulator alone. |
