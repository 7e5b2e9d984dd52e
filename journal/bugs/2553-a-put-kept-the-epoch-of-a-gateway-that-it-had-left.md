# 2553. A put kept the epoch of a gateway that it had left

**Left open by** [1623](1623-slow-links-and-old-epochs.md), from reading: a gateway that has long been cut off tells an old epoch, and a root request that bears one cannot be retried.

**A wrong guess.** The first scenario passed. Every put asks for its blocks before it writes its root, and so has left such a gateway by then. That took over a second, after which
it asked for the epoch again.

**Cause.** A gateway that already knows that it is cut off fails the query in 0.2 s. The client then still took that gateway's `hello` for fresh. If its first attempt at the
next gateway went unanswered too, the put ended in doubt.

**Fix.** A `hello` is no longer fresh once its gateway has been left. A new field, by which a gateway says that it hears no coordinator, would have cost calls to
other gateways whenever none is active.

**Test.** `a_small_backup_does_not_end_in_doubt_for_the_epoch_of_a_gateway_that_has_long_been_cut_off`. **Cost.** One call after a change of gateway.
