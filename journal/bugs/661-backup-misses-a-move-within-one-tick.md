# A backup missed a move that changed no directory's time

*2027-01-05*

**How it showed.** A folder moved once during the scan, on a file system whose directories keep their times. The backup
lacked it, and exited 0.

**Cause.** Only a directory with a new ctime led to a second scan ([233](233-backup-drops-a-renamed-folder.md)). A ctime may
also stay if it has whole seconds, or if two changes fall into one tick of the kernel's clock.

**Fix.** A directory counts as changed if its ctime is a whole second, or later than a tick before the scan began.

**Test.** `odd_files::a_move_that_changes_the_times_of_no_directory_is_followed`. The tick has none: since Linux 6.13 a
`stat` makes the next change get a finer time.

**Cost.** Images, and file systems with whole seconds, are always scanned twice (not measured).
