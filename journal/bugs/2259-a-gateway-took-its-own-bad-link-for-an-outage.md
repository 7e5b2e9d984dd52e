# 2259. A gateway took its own bad link for an outage

**Found by** the fault test, once ([1920](../1920-attacking-what-was-only-read.md)): a node on a delayed link said `unavailable`, with 11 of 18 nodes up. An independent check of clients' histories
got the same from a gateway that heard at most half of the nodes.

**Cause.** Before it says `unavailable`, a gateway asks the coordinator and three witnesses about the nodes that it misses. If those calls failed too, as
they will on a bad link, it took their silence for agreement. The fault test's run was not replayed, so that this was its cause is inferred.

**Fix.** With most nodes heard, two witnesses must have answered, or the gateway returns an error and the client asks another. With at most half heard, the
witnesses may be on its side of a partition, so only a coordinator's word counts. Without that the status has `cannot_tell`, and `gridvault status` says
"unknown" and exits 75. It still lists the nodes, which an operator needs in a real outage.

**Tests.** `false_alarms.rs`. **What remains:** a minority that has the active coordinator says `unavailable` until that loses its lease.
