# 2267. A node that could call nobody was made a stand-in

**Found by** `nodes_that_cannot_call_get_no_slots_back_that_they_could_not_catch_up_with`, once other changes had given its seed 0 another course.

**Cause.** Two nodes could make no calls. The first was found stuck after 6 s, and the second stood in for it, which cost 6 s more. Only a node that had already been stuck was
kept on probation for missing all its pings.

**Open.** Probation for any node that had missed all of three or more others for 2 s cured it, and was undone. When three
nodes were cut off together, it put all the sound ones on probation, as `each_trouble_gets_its_verdict` showed. A cure must
not count the nodes that are cut off. The test is unchanged, and is an expected failure.
