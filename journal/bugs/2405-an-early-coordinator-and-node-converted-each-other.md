# 2405. An early coordinator and node converted each other

**Found by** an independent test of the upgrade, and left open in [2312](../2312-a-node-that-was-upgraded-alone-converted-its-disks.md).

**How it showed.** One machine with a coordinator and a node restarted with the new release. The registry and that node's disks
were converted, and the other coordinators could no longer read the registry.

**Cause.** One node was enough for a coordinator to govern.

**Fix.** A coordinator that finds an earlier format governs nobody until most of the grid's nodes have registered with it. Waiting
for all lost, since one dead node would block the upgrade.

At first it kept the lease meanwhile, and an independent test showed that the old grid then had no failover. It now offers it.

**Test.** `a_coordinator_and_a_node_that_are_upgraded_early_convert_nothing`.

**Cost.** A grid that has lost half of its nodes must forget them with its old release.
