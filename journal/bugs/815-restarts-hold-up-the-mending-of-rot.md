# 815. A node that keeps restarting holds up the mending of rot on other disks (open)

**How it showed.** Found by the test suite: `scrubs_go_on_though_…` ([563](563-restarts-keep-a-scrub-from-ending.md)) failed after
wakeups were merely reordered. One node restarts every minute, the budget is 4 kB/s, and the rot on another disk is to be mended
within 30 minutes. With 16 seeds and a look after each minute, that took from 20 to over 70 minutes, and at most 30 with only three.
So the test passes by the luck of its seed, and any change of schedule may fail it.

**Cause**, as far as the logs show. The restarted node must verify its files (R8), and does not get through before its next restart.
Those fills linger for the whole term, and a task that lingers holds back all of its kind and all that are less urgent, in every
slot. So the rotten disk mostly gets its turn in the instant in which the other node dies, just before the term ends. When it does
get to decode, its reads often time out, probably because the holders wait for their own budgets.

**Tried, and undone.** Minutes until all was mended, for 12 or 16 seeds:

| Change | Minutes |
|---|---|
| Rot that a scrub finds is fetched at the price of a repair | 11 to 64 |
| A fill whose term has ended is not charged for its decoding | 21 to over 70 |
| No charge after the term, and a copy may take 80 s instead of 20 | 21 to 66 |
| No charge after the term, and containers that more owners must check go first | 14 to 45 |
| All four | 17 to 40 |

Not tried: to hold tasks back slot by slot. That goes to the cause, but lets scrubs compete with every slow repair (R13).

**Test.** `tools/sim/tests/known_issues/restarts_hold_up_the_mending_of_rot.rs`, which is expected to fail. The test in `ailments.rs` is
unchanged: the delay is the grid's, and a test that waited longer would be less strict.

**Cost.** None, since nothing was changed.
