# 2073. A node that is kept out for its name says that it is ready

**Found by** an independent test of the operator's procedures. A copied `node.toml` took a node's name during its
restart. The real node logged nothing.

**Cause.** The refusal stayed in the coordinator's log.

**Fix.** It is now the answer to the registration, and the node logs it and fails `/readyz`. The twin can still take the
name: demanding the member's disks would keep out a new machine that rightly replaces a dead one.

**Test.** `a_node_that_is_kept_out_for_its_name_says_so_and_is_not_ready`.
