# 5204. A jump of the clocks erased the trails

**Found by** a test on real processes, whose time server was two years ahead while other clients backed up.

**How it showed.** An epoch later, a backup without its mount exited 0, and `expire --together` deleted the whole one for it.

**The cause.** A replay has no clock, so the step that was added last stands for the present, and a wall clock had dated it. A step that was
dated behind would have gone as soon as the clocks were mended.

**The fix.** Leaders date steps by the guarded time, and hints no later than that. The client no longer compares a step's time with a
root's date. To drop the lifetime would have changed a rule of replay, and kept revoked tokens' steps for ever.

**Test.** `no_trail_ages_by_clocks_that_have_jumped` in `sim/tests/trails.rs`.
