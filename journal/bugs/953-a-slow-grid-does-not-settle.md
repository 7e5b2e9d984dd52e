# 953. A grid of slow machines did not settle (still open)

**Probably mended by [1157](1157-the-checks-before-a-release-used-up-the-disks.md),** which traced a run like this one.

**How it showed.** Found by the random runs, with seed 94000175 on 1c67956f: one of 1,500. Five minutes after the last fault the grid was
healthy and writable, with a margin of three and nothing planned, but not settled. No data was lost. It fails just so on ffa03703.

**Cause.** Not traced. The run has 24 very slow nodes, many tiny supernodes, and an epoch that is due every 1.2 s, so that garbage collection
never pauses. Whether the grid would settle later is not known.

**No fix was tried,** for lack of time, and so there is no cost.

**Test.** `tools/sim/tests/known_issues/slow_grid_that_does_not_settle.rs` is expected to fail.
