# 175. `lost_blocks` counted blocks that could be read

**How it showed.** `lost_blocks` was 155 where 113 blocks could not be read, and in another case 88 where 5 could not.

**Cause.** Every block of a container that was out of reach was counted: pointer blocks, which need no fragments, and
blocks before the end of the short files.

**Fix.** That of [174](174-short-files-stop-repair.md). A block counts only if it has data, and ends beyond the ninth
longest file on disks that answer reads. Unconfirmed blocks count only if they have data and their batch cannot be read.

**Test.** `r6_exactly_the_blocks_that_cannot_be_read_are_counted_as_lost`, in `tools/sim/tests/terms/evidence.rs`.

**Cost.** None beyond that of 174.
