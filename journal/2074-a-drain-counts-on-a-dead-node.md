# 2074. A drain counts on a dead node

**Found by** an independent test of the operator's procedures. With one of 13 nodes dead, a drain was accepted, and
could neither end nor be undone.

**Cause.** It counted members, up or not.

**Fix.** Twelve others must be up.

**Test.** `a_drain_does_not_count_on_a_node_that_is_down`.
