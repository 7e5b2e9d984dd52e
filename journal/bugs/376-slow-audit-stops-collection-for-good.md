# 376. A slow audit stopped garbage collection for good

**How it showed.** If a leader needed over 30 s to compare an audit's recount with its index, the round never ended, and
the status said healthy. At 17 million blocks a supernode that is an ordinary time.

**Cause.** The comparison ran inside each `Conclude` request, and its answer was not kept. So every reply came too late.

**Fix.** The leader keeps the verdict with the round, and answers a repeated request from it. While it is at work on an
earlier request it says so, and the coordinator counts that as no failure. It used to start the whole round again after
twelve such answers, by when the other leaders had forgotten their parts.

`gridvault status` has a line `Overdue` once the next epoch is ten minutes late, which says what it waits for.

**Test.** `r18_an_audit_ends_however_long_its_comparison_takes`, in `tools/sim/tests/wide.rs`.

**Cost.** None known; speed not measured.
