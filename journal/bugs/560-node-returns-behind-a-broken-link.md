# A node that returned behind a broken link did not rejoin

*2027-01-05*

**How it showed.** A node restarted while the link between it and the active coordinator was broken. The standbys reached
it, but the lease was never offered, and with no spare node backups failed for as long as that lasted. So it was with a
spare node that could have stood in for a dead owner.

**Cause.** Witnesses stopped pinging a node once they had missed it ([425](425-coordinator-that-misses-three-nodes-stops-all-backups.md)).

**Fix.** While some slot's owner has been down for 5 s, they ping all nodes that are down. If they hear one, the coordinator
offers its lease. What they say of such a node's silence counts only from its return, or it would seem cut off for a moment.

**Tests.** `a_node_that_returns_…` and `a_spare_node_that_returns_…` in `tools/sim/tests/terms/broken_links.rs`.

**Cost.** While a slot has no owner that is up, each dead node gets four pings a second from up to 24 witnesses. If no
coordinator reaches a node that is needed, they pass the lease around, and that node cannot rejoin after a restart.
