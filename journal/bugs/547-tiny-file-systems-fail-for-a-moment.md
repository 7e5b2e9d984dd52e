# Tiny file systems fail for a moment

**How it showed.** Four of 14 disks were ext4 file systems of 8 MiB. The grid was filled, two nodes restarted, and `gc` ran. Three
or four of those disks met ENOSPC and were mounted again, in each of 6 runs. In one, the grid still took no backup 40 s later. No
restore failed. One run with 32 MiB in their place held, and so did tmpfs of 1 to 256 MiB.

**Cause, probably.** Reservations count bytes, but each new file takes whole blocks. On such a disk, what a commit must leave free
is less than one block.

**Fix.** A disk leaves 32 blocks, or a 64th of a smaller file system, out of the free space that it reports. The reproduction failed once
more just before that, and then passed two runs of two. It takes over a minute, and so runs nightly, as
`scripts/check/tiny-file-systems.py`. `the_free_space_of_a_tiny_file_system…` in `crates/os/tests/disk.rs` tests the cause. The cost is 128 KiB a disk.
