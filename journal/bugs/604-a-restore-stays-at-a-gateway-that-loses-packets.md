# 604. A restore stays at a gateway that loses packets

Mended for several restores too, in [1322](../1322-one-queue-for-reads-and-writes.md).

**How it showed.** In the fault test, a read waited 16 s for its turn, where the checker allows 15. Its gateway was one of two
nodes that lost 30% of their packets. Other reads of that restore took under 0.2 s at another gateway. The restore ended
after 27 s, with the right bytes.

**Cause.** The gateway's reads were slow, so its window was small, and the read waited behind two of its own restore. The
queue still moved, and a client that is told `Queued` takes the grid to be busy, and stays.

**Fix.** A gateway sends a read on once it has waited 6 s, unless three streams have waited there together in the last five
minutes. Its place is kept, and it is served if it comes back. So a crowd keeps its places, and asks no more than before.

**Test.** `a_lone_restore_leaves_a_gateway_that_loses_packets` in `tools/sim/tests/crowds.rs`. Restores that take 7 s took 75 s
at such a gateway, and now take 36 s at most. The crowds in that file assert that none of their reads is sent on. The
random runs still lack the fault.

**Cost.** A lone restore from disks that are slow for all gateways now moves between them, and runs its three reads at once.
Each move counts up to 2 s towards its timeout. Speed not measured.

**Still open.** Three restores that wait at such a gateway pass for a crowd, and stay. Only asking another gateway could tell
the two apart, and that would add to the load of a true crowd.
