# A full disk did not complete a file with a gap

**How it showed.** A repair had left a gap in a file, since too few disks were up. When they were back, the disk was full,
and the file stayed as it was. The blocks from the gap on counted one fragment short.

**Cause.** The leader took a file with a gap for one that the disk lacks, which a full disk gets only in urgent cases.

**Fix.** Such a file is mended like a rotten one, with compaction's room, since the new file takes the old one's place. If
it is also too short, and so needs the room of a repair, the owner refuses before it fetches anything.

**Test.** `r13_a_full_disk_completes_a_file_with_a_gap`, in `tools/sim/tests/terms/lost_blocks.rs`.

**Cost.** None known. Not measured.
