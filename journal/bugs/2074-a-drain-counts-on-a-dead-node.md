# 2074. A drain counts on a dead node

**Found by** an independent test of the operator's procedures. With one of 13 nodes dead, a drain was accepted, and
could neither end nor be undone.

**Cause.** It counted members, up or not.

**A first cure** had the coordinator demand twelve other nodes that are up. `a_drain_that_runs_out_of_room_says_so`
relies on its taking a drain that only has to wait for a restart. To count a node as dead after `rebuild_after` would
miss one that has just died, and every one after a change of coordinator.

**Fix.** `node drain` looks at the status first. It refuses unless twelve other nodes are up with a working disk, and names
those to bring back. If a node dies during a drain, the status gives `nodes` as the obstacle, as before.

**Test.** `a_drain_that_needs_a_node_which_is_down_is_refused_until_that_is_back`.
