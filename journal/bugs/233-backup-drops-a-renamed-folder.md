# A backup dropped a folder that was renamed

*2027-01-05*

**How it showed.** A folder was renamed or unmounted after the scan. Its new and changed files were left out with exit
0, and `--replace` deleted their last copies.

**Cause.** Every `ENOENT` was taken for a deletion, and the test for an empty tree came before the reading.

**Fix.** After reading, a backup looks at each directory's ctime. If any has changed, it scans again, merges that scan
into what it has (`directory/inventory.rs`), and reads what has turned up. That also finds a renamed file, and a folder
that was moved behind the scan's back. What is gone because its mount has changed is a loss. To call every vanished
folder a loss would have failed each night with a temporary folder.

**Test.** `changing_sources::what_is_renamed_during_a_backup_is_stored_under_its_new_name`,
`a_backup_whose_files_are_unmounted_or_all_deleted_replaces_nothing` and `an_ordinary_busy_night_is_complete`.

**Cost.** One more `stat` and `statx` for each directory. A tree in which names come and go is scanned twice or three
times, and at most six; what only those scans find is read again the next night. Some 60 bytes of memory for each file,
and more during a merge. Not measured.

**Attacked.** That found [255](255-backup-takes-deletions-for-moves.md),
[256](256-backup-stores-what-an-unmounting-uncovers.md) and [257](257-backup-drops-a-folder-that-moves-twice.md). The
figures below are from before those.

**What is left.** A folder that is moved between directories during several scans in a row can hide from
all of them.
With one moved back and forth a hundred times a second or faster, 178 of 300 backups failed, 109 were whole, and 13 lacked
some of its files with exit 0. At five times a second, all 150 were whole.

**At larger sizes,** 204,000 files, a depth of 2,040 and a sparse file of 1 TiB came back exactly, night after night, while
nodes were killed.
