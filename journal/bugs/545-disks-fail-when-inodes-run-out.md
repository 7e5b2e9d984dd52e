# Disks failed when their inodes ran out

**How it showed.** On file systems of 64 MiB with 170 inodes, a grid that was restarted between backups used up the inodes
with 2% of the space. It took writes until the last inode was gone. Disks then failed and were mounted again, and the status
called some of them full and the rest not. Nothing was lost and restores went on, also when another program took the
inodes. But compaction had no reserve.

**Cause.** Only bytes were counted.

**Fix.** A file system's free space counts only as far as it has inodes. Each free inode stands for its share of the bytes,
or for more where there are many, so that a few hundred are kept. All the limits of R13 then hold for inodes too.

**Test.** `a_file_system_that_runs_out_of_inodes…` in `crates/os/tests/disk.rs`, which needs root.

**Cost.** An eighth of the inodes, and at most 512, stay unused. The status shows such a disk as full without saying why.
