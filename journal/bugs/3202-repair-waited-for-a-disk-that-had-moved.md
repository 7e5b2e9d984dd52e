# 3202. Repair waited for a disk that had come back in another node

**Found by** an independent test of the core. Two nodes were down for a moment, and came back with one drive exchanged. The grid stayed `degraded` for all of `rebuild_after`,
with every disk up, and the status showed no wait.

**Cause.** The drive was its slot's absent owner, and its new node held another slot, so R12 kept it out. Repair waited for it all the same, since it was not gone.

**Fix.** Nobody waits for an absent owner that is up in a node with another slot. It stays a previous owner, from which the stand-in copies. The status also tells of the wait for an
absent owner that is up and full. It knows nothing of probation, so it still shows no wait for that.

**Tests.** `r12_no_repair_waits_for_a_disk_that_has_come_back_in_a_node_with_another_slot`, and `the_status_tells_of_the_wait_for_an_absent_owner_that_is_back_and_full`.
