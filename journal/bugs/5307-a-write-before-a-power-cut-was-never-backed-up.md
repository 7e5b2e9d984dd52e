# 5307. A write just before a power cut was never backed up

**How it showed.** A test of the client's sources on real processes. A program overwrote part of a file and called `fdatasync`, and the file system was shut down before its
journal's next commit. On ext4 and XFS the data was there with the old ctime, and every later backup skipped the file, with exit 0.

**Cause.** [1103](1103-stamps-hold-on-one-volume.md) believed a stamp across a restart, if the device was the same.

**Fix.** After a restart each file gets its second reading: a small one is compared with the last version, and a large one is read. A server's files are exempt, and so are
snapshots of btrfs, whose stamps have their extents. To believe stamps after a *clean* shutdown was not built: a mounted file system does not tell whether it was recovered,
and there may have been several restarts since the last backup.

**Cost.** One full reading after each restart. Nothing more is sent.

**Test.** `a_write_whose_times_a_power_cut_has_lost_is_backed_up` in `grid/volumes.rs`.
