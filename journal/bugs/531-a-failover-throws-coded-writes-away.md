# a-failover-throws-coded-writes-away

*2027-01-05*. A cause of [158](158-overload-tests-fail-with-other-seeds.md).

**How it showed.** Short of CPU, a node that froze among large writes cost the grid about 2 s of its work, though the cores
were busy throughout. 6% of the whole load was coded twice, which is just about what was lost.

**Cause.** When a term stalled or ended, its leader failed all its writes. That freed its window for more, which failed
too. Their gateways sent them again and again until the next term was open, and then each was verified and coded anew,
nearly always by the same node.

**Fix.** A write that has a leader's ticket keeps it, is coded while the cores are idle, and waits at the leader for the
term's end. If the same disk leads the next term, that leader takes the write as it would one that a gateway has coded. So
every check is made again, against the new term's state, but for the hash. The wait ends after 2 s, or once the leader
hears no coordinator, and a write is carried over only once. 3% is still coded twice.

**Tests.** `an_admitted_write_is_sent_once_to_a_leader_that_outlasts_a_failover` and
`an_admitted_write_waits_at_its_leader_for_the_end_of_a_stalled_term_but_not_for_long` in `sim/tests/admission.rs`.

**Cost.** If the term stays stalled, such a write is refused up to 2 s later at each of its gateway's attempts, and is coded
in vain. Small writes and lookups are refused at once, as before. No message changed. Not measured on real machines.

## Attacked

Nothing broke. The next leader runs the whole of `store` again, so it cannot tell such a write from a retry that a gateway
has coded. After a split no leader has the old prefix, and the write goes back to its gateway.

Bundles of new, stored, repeated and compressed blocks were sent through 120 simulated runs, in which peers were killed,
frozen, stalled, cut off, drained or lost power, stand-ins were full, supernodes split, or a collection began. Some 700
writes were carried over. Each sampled block had 12 durable fragments once it was acknowledged. Except where they had been
collected, all read back after a blackout and the loss of three nodes. Receipts that expire during the wait were not staged.

No test saw a write keep the wrong block's fragments, which nothing would hash again: in both tests above the gateway had
coded the bundle, and no block was stored already. So there is now
`a_write_that_is_carried_over_keeps_each_blocks_own_fragments_and_is_durable_on_twelve_disks`.

One more cost: a leader now keeps a write's fragments until it answers, so the batch in flight is in memory once more.
