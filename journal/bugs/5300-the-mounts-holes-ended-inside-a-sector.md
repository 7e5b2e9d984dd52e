# 5300. The mount's holes ended inside a sector

**How it showed.** A test of the mount with QEMU, on real processes. `qemu-img convert` of a backed-up disk exited 0, and the copy had zeros for
data: on 4 GiB of ext4, five spare superblocks were gone. A plain read was right, and so was 9d180e52, which showed no holes.

**Cause.** `lseek` gave the bounds of the leaves of zeros, which fall on any byte. QEMU counts in sectors, and rounds a hole up to one. The holes of
a file in a directory's version can end anywhere too, if it grew while it was read.

**Fix.** For both kinds of file, a block of 4 KiB is a hole only if all of it is. The changelog tells users to make their copies again.

**Test.** `holes_are_whole_blocks_of_zeros_wherever_the_data_begins_and_ends` in `grid/mounts.rs`: six seeded disks and a file, through `lseek`,
`cp`, and `qemu-img` with and without its cache.
