# 811. Compaction used the last inodes

**How it showed.** Found by a tester, on real processes. A grid on file systems of 64 MiB with 1,024 inodes was filled, and half
of its backups were deleted. During `gc`, 2 to 6 disks of 13 failed for lack of space, with half of their bytes free. They were
mounted again, and nothing was lost.

**Cause.** [545](545-disks-fail-when-inodes-run-out.md) limits the free space to what the free inodes are worth. The ballast was
added to it after that, though giving ballast up frees no inode. It was larger than what compaction has to leave free.

**Fix.** The limit holds for the sum.

**Test.** `ballast_does_not_make_up_for_a_lack_of_inodes` in `crates/node/src/store/journal/tests.rs`. In the tester's case, disks
failed in 5 runs of 5 before, and in none of 3 since.

**Cost.** A grid that is short of inodes is full sooner: in that case after 71 backups, and not 77.
