# 3200. A coordinator that was cut off exported a loss

**Left open by** [2550](2550-a-minority-with-the-coordinator-called-the-grid-unavailable.md). With three nodes on its side of a partition, a coordinator exported
`unavailable` and lost blocks, while every backup restored through the other nine.

**Cause.** The metrics had `cannot_tell` beside those figures, and gave them all the same, so that an alert would fire.

**Fix.** While it cannot tell, no state of the grid or of a supernode is 1, and the lost blocks are absent. An alert of its own, as urgent, says what is known.
The states stay as zeros, since the rules for an outage would otherwise fall back on their last values. The margin stays too: it is a lower bound.

**Tests.** `a_coordinator_that_cannot_tell_exports_no_state_and_no_lost_blocks`, and a case in `alerts.test.yml`.

**Cost.** If nearly all nodes really are down, the rules of 0.2.0 raise `MarginLow`, `NotWritable` and `NodeDown`, but not `DataUnavailable`.
