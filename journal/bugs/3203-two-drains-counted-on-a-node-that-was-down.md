# 3203. Two drains at once counted on a node that was down

**How it showed.** With one of 14 nodes down, two `node drain` at once both passed, and left eleven to take writes. No drain can be taken back.

**Cause.** Only the command counted the nodes that work, in a status from before either drain. The coordinator, which takes drains one at a time, counted members.

**Fix.** While a drain is under way, the coordinator refuses another unless twelve nodes that stay have a working disk. To repeat a drain is still allowed.

**Test.** `a_second_drain_does_not_count_on_a_node_that_is_down`.

**The simulator's operator** met the new refusal with seed 3 of `handovers`, where a node that had just been added did not work yet. It now asks again, as it does
while there are too few members. The drain must still end by the same deadline.
