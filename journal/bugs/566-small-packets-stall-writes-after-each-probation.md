# A node that passed only small packets stalled writes again and again

*2027-01-05*

**How it showed.** A node's network dropped large messages. It was replaced as stuck, got its slot back after each probation,
and stalled writes for 6 s each time ([120](../120-slow-transfers-and-hoarded-tickets.md)).

**Cause.** Nothing tested during the probation what had led to it.

**Fix.** Throughout the probation of a disk that was stuck, the coordinator has its node echo 10 KiB. The probation begins
afresh while an echo is late or fails.

**Test.** `a_node_that_passes_only_small_messages_…` in `tools/sim/tests/ailments.rs`.

**Cost.** A new request, `Echo`, which no healthy grid sends. The first stall still lasts 6 s, as does one after each change of
coordinator. A path that drops large packets only between two nodes is not tested, and stalls as before.
