# large-writes-crowd-out-small-backups-after-a-failover

*2027-01-05*. The main cause of [158](158-overload-tests-fail-with-other-seeds.md).

**How it showed.** On hard disks, a node that failed among large writes added over 3 s to the slowest small backup in 7 of
48 runs (eight seeds, three faults, one and four times the load).

**Cause.** A disk held large batches back only until the new term's first batch. Then all leaders sent a full batch at
once, and each of a waiting small backup's three writes took 1 to 2 s, on top of the stall. And a batch that was held at
a disk also held up the small writes of its own supernode, which had not failed at all.

**Fix.** Large writes now wait at the leader, before they are in a batch. They wait while the leader's own disk is between
two terms, and then for one and a half times as long as that took, up to a second. None waits for more than 2 s. So a peer
no longer says that it is still appending merely because some failover is under way.

With the same seeds no run was over the limit. At four times the load a frozen node added 1.7 s in the mean, where it had
added 2.2 s, and at the grid's capacity 0.6 s, where it had added 2.2 s.

**Tests.** `after_a_failover_small_backups_go_ahead_of_the_large_writes_that_have_waited_with_them` in
`sim/tests/admission.rs`, and two in `node/peer/failovers.rs`.

**Cost.** Large writes resume up to a second later after a failover, and up to 2 s later at a leader whose disk is not in
the next term. In the simulator a load that fills the grid took no longer for it, and one at half of that 0.5 s longer.
Not measured on real machines.
