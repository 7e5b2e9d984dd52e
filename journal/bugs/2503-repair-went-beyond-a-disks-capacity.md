# 2503. Repair went beyond a disk's capacity

**Found by** a reading of the code for [2203](2203-conversion-filled-the-grid.md).

**Cause.** The room for a fill went by the file system alone. Ordinary repairs stop at a full disk, but urgent ones and rewrites did not.

**Fix.** Work that leaves a disk fuller keeps the same margins to its `capacity` as to the end of its file system. Two kinds are exempt, or a disk whose capacity
was set below its contents could never get out: a file that replaces as many bytes, and the look at a term's last batch, for which commits wait.

**Test.** `r13_repair_stays_within_a_capacity_that_is_less_than_the_file_system_and_ends_once_nodes_are_added`.

**Cost.** Such a grid stays degraded until it gets room, as one with full file systems does.

**A second suspicion** was that each try at lost blocks in bad sectors keeps one more old file, because the fragment of a block without data always counts as
a gain. Seven scenarios, with up to three nodes down, did not show that: the new file has that fragment, and no bad sector. A further file was kept only
when the new one got a bad sector of its own, as R11 demands. `tries_at_lost_blocks_in_bad_sectors_keep_each_old_file_once` has two of them.
