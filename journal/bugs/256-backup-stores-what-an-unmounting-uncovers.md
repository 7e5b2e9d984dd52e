# A backup stored what an unmounting uncovered

*2027-01-05*

**How it showed.** A mount point hid a stale file of the same name, as a job leaves that once ran without its mount. The
file system was unmounted during `backup --replace`, which stored the stale file in place of the true one and exited 0.

**Cause.** Any file that a path led to was read. And since [233](233-backup-drops-a-renamed-folder.md), a later scan's
file replaced even one that was safe already.

**Fix.** A file with another inode than the scan saw is read only if its directory is on the same mount as then, and is
otherwise a loss. A later scan replaces no entry by one on another mount.

**Test.** `changing_sources::what_an_unmounting_uncovers_is_not_taken_for_the_file_that_was_there`.

**Cost.** None.
