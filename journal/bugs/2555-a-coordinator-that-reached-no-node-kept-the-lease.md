# 2555. A coordinator that reached no node kept the lease

**Found by** an independent test of the operator's procedures. One of three coordinators reached etcd and no node. It got the lease, and one node's death then stopped all backups.

**Cause.** Since [2312](../2312-a-node-that-was-upgraded-alone-converted-its-disks.md), a coordinator drafts no map until some node answers. Whether to offer the lease was decided in the draft. No release had this.

**Fix.** It offers the lease while it is alone, too.

**Test.** `so_does_one_that_has_reached_no_node_since_it_got_the_lease`.
