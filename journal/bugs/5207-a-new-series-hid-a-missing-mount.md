# 5207. A new series hid a missing mount

**Found by** a review of the promises, and then by a test of directories on real processes.

**How it showed.** A job gained `--series` on a night without its mount. It exited 0, and `expire --together` deleted the version with the mount.

**The cause.** Retention took two versions of one path for compared, though a stated series is not compared with its path.

**The fix** is in [5206](../5206-guards-that-need-no-memory.md). The backup still exits 0, since it may be another source's first.

**Test.** `a_new_series_displaces_no_version_with_a_mount_that_it_lacks_and_added_mounts_keep_none` in `grid/numbered_keys.rs`.
