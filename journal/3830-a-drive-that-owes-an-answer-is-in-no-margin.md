# 3830. A drive that owes an answer is in no margin

**Problem.** A drive that hung counted in both margins for 30 s or more. One threshold decided two things: whether to call the drive failed, and
whether to count on it. A hung read was also excused for 120 s after any read error, and for good if one other read had ended after it began.
In the simulator, a grid with a stalled disk showed a margin of 3 and a write margin of 1, where 2 and 0 were true.

| Option | Outcome |
|---|---|
| Every status reads every disk | Rejected in [3521](3521-a-report-is-a-lower-bound.md): the page polls. |
| Call a drive failed after 2 s | A drive that spins up would raise an alert that tells the operator to replace it. |
| **Two thresholds** | Chosen. A disk leaves the margins once its test read or a commit has gone unanswered for 2 s, with no excuse. It is called failed after 30 s, as before. |

A disk gets a test read every 5 s, so a hanging drive leaves the margins within 8 s, heartbeats included. No report can be fresher than its last read.

**The cost.** A disk with over 2 s of work queued makes the status say "degraded" for that moment. That errs on the side that a lower bound must.

**Test.** `a_drive_that_hangs_leaves_the_margins_within_seconds…` failed before.
