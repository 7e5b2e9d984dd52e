# 2267. A node that could call nobody was made a stand-in

**Found by** `nodes_that_cannot_call_get_no_slots_back_that_they_could_not_catch_up_with`, once other changes had given its seed 0 another course.

**Cause.** Two nodes could make no calls. The first was found stuck after 6 s, and the second stood in for it, which cost 6 s more. Only a node that had already been stuck was
kept on probation for missing all its pings.

**A first cure** was probation for any node that had missed all of three or more others for 2 s. When three nodes were cut off together, that put all the
sound ones on probation, as `each_trouble_gets_its_verdict` showed.

**Fix.** The same, but only if most witnesses hear both the node and one that it misses. The detector already knew that case, for its choice of leaders. Of seeds 0 to 99,
seed 40 still failed: such a node had been made a stand-in before anything was known, and was found stuck only after the 6 s. So it is stuck once a leader has waited a
second for it. Seeds 0 to 299 then passed. The test is unchanged.
