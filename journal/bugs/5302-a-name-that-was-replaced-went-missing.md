# 5302. A name that was there all the time was missing from a complete version

**How it showed.** A test of the Linux client on real processes, beside programs that publish safely. A folder that was exchanged for a new one twice in a
backup kept 574 of its 2,000 files. A file that was saved by `rename` in a large folder on btrfs was missing from 10 of 10 versions. Both backups exited 0, and
`--replace` deleted the versions that had the names.

**Cause.** A rescan follows the *inodes* that are older than the backup, and nothing followed a *name* whose inode was replaced.

| Where | What happened | Now |
|---|---|---|
| Reading | `ENOENT` was confirmed through the open descriptor of the deleted folder. | Two lookups from the top must miss the name in the same folder. Otherwise the successor is read. |
| Listing | A rescan listed a folder that was being emptied. | The path is looked up afterwards, and a folder that has been replaced is listed again. |
| Listing on btrfs | A name that is replaced meanwhile is left out. | The names that inotify has reported as arrived are added. An unwatched folder must stand still through one of eight listings. |
| Merging | The first reading was dropped before its successor had been read. | It comes back if the successor is gone, as between the two renames of a swap. |

"Not a directory" now leads to the same lookup, so a folder that leaves a link in its place no longer makes the version incomplete.

**Not chosen.** Looking up each name of the last backup that the new one lacks. That helps neither a first backup nor `--read-all`.

**Cost.** A tree that stands still pays nothing. A rescan makes five more calls for each folder, and two for each level above it.

**Tests.** `directory/src/source/linux/tests/replaced.rs` exchanges folders at seeded moments of the scans. `grid/restless_trees.rs` has both cases on real processes.

**The first fix missed the top itself,** as a test of it on real processes found: 1,074 of 3,000 files were left. Each rescan now checks that the given path still leads to the open top, and fails the
backup otherwise. A tree that has lost its place and stands still is stored, as the state that it had. The test is `a_backup_whose_top_is_replaced_and_emptied_stores_nothing`.
