# A backup took deletions for moves

*2027-01-05*

**How it showed.** Since [233](233-backup-drops-a-renamed-folder.md), ordinary nights failed with "it was moved each time
that it was to be read": 4 of 4 during a long `rm -r`, 5 of 8 with a stream of temporary folders, and 5 of 6 with a mail
queue that was being worked off.

**Cause.** Anything that went during a late scan counted as escaping, though each scan lost sight of something else.
Temporary folders were taken for old ones, whose inodes they got. And a file that had been read was dropped as soon as a
scan found it under another name.

**Fix.** Escapes are counted for each inode, and only one that has gone twice can be a loss. Later scans follow only what
was made before the backup began, by its time of birth. A file keeps its former name until it has been read under the
new one.

**Test.** `changing_sources::what_is_deleted_all_through_a_backup_is_no_loss`.

**Cost.** One more `statx` for each entry in the scans after the first. Not measured.
