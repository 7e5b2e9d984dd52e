# 2253. A scrub never read back what it had mended

**Found by** an independent test of the control plane, with a drive that could read its small files and no container. Each `verify` "mended" the same files
and exited 0, and the drive stayed in the margin.

**Cause.** The errors passed for bad sectors, and a new file was read back only if the old one was kept or could not be read at all. Nor were the bytes compared.

**Fix.** Every file that replaces a rotten one is read back from the device, and compared, before it takes the old one's place. A drive that gives other
bytes stays failed until its node restarts, since no later read would show that it has recovered. Files of ordinary repairs and moves are not read back:
nothing is known against their disks.

**Test.** `a_disk_that_cannot_read_back_what_was_mended_leaves_the_margin`, with two new faults of the simulator. **Cost.** One read of each mended file.
