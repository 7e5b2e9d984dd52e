# 822. Peers that had restarted were taken for gone

**How it showed.** A tester, on real processes, restarted four peers of an idle supernode while the coordinator was down. All
nodes were up and every backup could be read, but for 25 s the status said `unavailable`, and that too few fragments were on
nodes that are up.

**Cause.** The status compared the leader's last survey with the present mounts, and took a disk with a new mount for one that
had failed. An idle leader surveys every 30 s, and without a coordinator no new term makes it do so sooner.

**Fix.** Such a disk is unknown, not gone. The status says `degraded`, as it does in any term that has no survey yet. The disk
still counts neither in the margin nor for `node forget` (R8).

**Test.** `peers_that_restart_without_a_coordinator_are_not_taken_for_gone`, in `tools/sim/tests/status.rs`.
`fragments_under_a_new_mount_do_not_count_until_they_are_checked` expected that false alarm. It still counts the fragments, and now
also demands a margin of 0 and that `forget` refuses.

**Cost.** If four disks come back old while there is no coordinator, the status says `degraded`, with a margin of 0, until the
next survey finds the loss.
