# Compaction filled Btrfs until the disks failed

**How it showed.** On 12 full Btrfs disks, `gc` compacted until no space was left, and the disks failed for good.

**Cause.** Btrfs counts what is written or deleted only at its next transaction, so reservations went by free space that
was long gone. The reproduction passed after [197](197-restores-stop-when-file-systems-fill.md) only because a disk that
meets ENOSPC is now mounted again: 3 of 12 disks still failed for a while.

**Fix.** On Btrfs, a disk asks for a transaction before it reports its free space, once it has written or deleted a
sixteenth of that space, and at least 64 KiB.

**Test.** `the_free_space_of_btrfs_follows…` in `crates/os/tests/disk.rs`, which needs root.

**Cost.** A nearly full Btrfs commits more often, and a batch may wait for that. Not measured. Other file systems that
report late, such as ZFS, still rely on the remount. So does a Btrfs that refuses a write with space left: with a least
amount of 1 MiB, 2 of 12 disks of 256 MiB still failed for a moment while they lived on their ballast.

**Still open.** With 64 KiB that is rarer, and not gone: in some runs on a busy machine, one disk of 12 meets ENOSPC and is
mounted again. `gc` still succeeds.

Six more runs at aa543154, on a busy machine, did not show it, so its cause is still not known.
