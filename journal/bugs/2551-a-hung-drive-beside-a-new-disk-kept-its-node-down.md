# 2551. A hung drive beside a new disk kept its node down

**Found by** an independent test of [2071](2071-a-hung-drive-keeps-its-node-down.md).

**Cause.** The start stopped waiting for a drive only once another had shown a map. A new disk has none, and nor has a drive that is yet to be mounted.

**Fix.** Any drive that has been tried will do. A node that then has no disk waits for one, as it does if all its folders are blank.

**Test.** `a_drive_that_hangs_keeps_no_node_down_whose_other_disks_are_new`.
