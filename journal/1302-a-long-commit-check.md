# 1302. A commit check that outlasts the timeout

While a supernode has failed, a gateway walks a tree's pointer blocks before it commits the root. An abandoned supernode
counts as failed for as long as a broken version is kept, so such walks became the ordinary case for weeks.

**How it showed.** In the simulator, with 2,700 leaves and messages of up to half a second, the client gave its first attempt
up after 15 s, began the walk again at another gateway, and ended after its 30 s with "it may or may not have happened". No
number of retries could have succeeded.

**Cure.** The walk's reads already take their turns with the gateway's other reads, and a slow restore already asks the
gateway whether those move. A commit of a tree with two levels of pointer blocks or more now asks the same, and so do the
checks of `expire` and `sync`. A walk that could be resumed would also survive the loss of its gateway, but would need state
that outlives a call.

**Cost.** One small call every 2 s during a slow commit. On a gateway that serves other reads, a commit that is stuck is
given up by the gateway's own timeouts rather than the client's.

**Also looked at.** An open backup was reported to wait out its timeout after four peers had been given up. Nine variants
with spare nodes, with and without the leader among the four and a failed read, were all refused as lost: 12a22738 had
mended that, minutes after the report. Four of them are now a test. With under 12 nodes left the backup still waits, and is told to
add nodes.
