# 2072. A spare from another grid ousts a node's own disks

**Found by** an independent test of the operator's procedures. The node called its own good disk foreign, which invites
wiping it.

**Cause.** The first disk to be read decided the node's grid, and an empty spare is the quickest.

**Fix.** All disks are read before any is mounted. If they differ, the coordinator's grid is the node's; with no
coordinator, the node does not start. A majority of disks would not decide between two.

**Test.** `a_spare_from_another_grid_is_refused_and_the_nodes_own_disk_is_not`.
