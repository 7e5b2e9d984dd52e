# 2267. A node that could call nobody was made a stand-in

**Found by** `nodes_that_cannot_call_get_no_slots_back_that_they_could_not_catch_up_with`, once other changes had given its seed 0 another course.

**Cause.** Two nodes could make no calls. The first was found stuck after 6 s, and the second stood in for it, which cost 6 s more. Only a node that had already been stuck was
kept on probation for missing all its pings.

**Fix.** A node that has missed all of three or more others for 2 s is on probation too. It keeps its slots, and gets others only as a last resort. The test is unchanged.
