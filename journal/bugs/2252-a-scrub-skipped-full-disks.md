# 2252. A scrub skipped full disks

**Found by** an independent test of the known issues. Three disks that other files had filled had stand-ins, and a rotten block. `verify` exited 0, and the
margin was 3.

**Cause.** Only owners were scrubbed, and a slot whose owner lacked a file counted as checked. The margin counted the previous owner's file.

**Fix.** Whichever disk the margin counts verifies its file. A previous owner only reads, since it may be full and may hold last copies. It remembers
rot, and leaves the margin until the owner has rebuilt that container, which it then does at once. A scheduled pass waits for a move that has room, since
the move verifies the file anyway.

To leave such a slot unchecked was simpler, but `verify` would have failed for the ten minutes of every stand-in, and through every move.

**Test.** `a_scrub_reads_the_full_disks_that_have_stand_ins`. **Cost.** A `verify` during a move may read a file twice.
