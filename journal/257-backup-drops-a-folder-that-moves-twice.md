# A backup dropped a folder that moved twice

*2027-01-05*

**How it showed.** A folder was renamed back and forth every 5 ms in a tree of 300 others, on a busy machine. Of 200
backups, 88 lacked some of its files with exit 0.

**Cause.** [233](233-backup-drops-a-renamed-folder.md) followed only what the first scan had seen. If the folder escaped
that scan's listing, and was moved again before the second scan's files were read, they were left out.

**Fix.** All that is older than the backup is followed, whichever scan finds it first.

**Test.** None of its own: nothing can hold a backup between its second scan and that scan's reading. The same 200
backups now gave 109 failures, 85 whole versions and 6 that lacked files.

**Cost.** As in [255](255-backup-takes-deletions-for-moves.md).

**What is left.** Those 6. To a scan, a folder that keeps moving may look just like one deletion after another, and an
ordinary night must not fail for those. Only a snapshot is safe against that.
