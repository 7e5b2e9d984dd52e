# 2074. A drain counts on a dead node

**Found by** an independent test of the operator's procedures. With one of 13 nodes dead, a drain was accepted, and
could neither end nor be undone.

**Cause.** It counted members, up or not.

**Open.** Demanding twelve other nodes that are up cured it, and was undone. It also refused a drain that only has to
wait for a node's restart, which `a_drain_that_runs_out_of_room_says_so` relies on. A cure must tell those apart,
perhaps by whether the absent node's data has been rebuilt. `tools/known-issues/operator/drain-counts-on-a-dead-node.sh`
shows it.
