# After ENOSPC from a sync, a disk was remounted for ever

**How it showed.** One `fdatasync` failed with ENOSPC, as it can on NFS or a thin volume. With 95% of its space free,
the disk then failed again every 2 s, until its node was restarted.

**Cause.** A folder fails every sync after the first that has failed, because the kernel may have dropped the data. The
remount used the same folder, so its replay failed with the old error.

**Fix.** A mount begins with `Files::reopen`, which forgets the failure and all open files, as a new process would. That
is safe only there: the replay writes again all that the failed sync may have dropped.

**Tests.** `disks_come_back_by_themselves_after_syncs_that_found_no_space` in `tools/sim/tests/shortages.rs`, whose disk
remembers a failed sync as a real folder does, and the test in `crates/os/src/folder.rs`.

**Cost.** None.
