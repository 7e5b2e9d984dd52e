# 2550. A minority with the coordinator called the grid unavailable

**Left open by** [2259](2259-a-gateway-took-its-own-bad-link-for-an-outage.md). Three nodes and the active coordinator were cut off from the other nine. Their status said
`unavailable`, while every backup restored through the nine.

**Cause.** The gateway took the coordinator for a second opinion, though it was on the same side.

**Fix.** The status has `cannot_tell` if the nodes that it misses own nine slots of every supernode. If they do not, some data is out of reach on either side, so
`unavailable` is true whether they are dead or cut off. The page says so too. The metrics and their alert stay, since somebody should look in either case.

Asking the coordinator to prove its lease would not do: with the registry on its side it keeps that, and the nine still restore.

**Test.** `three_nodes_that_are_cut_off_with_the_coordinator_do_not_call_the_grid_unavailable`. **Cost.** If nearly all nodes really are down, `status` exits 75.
