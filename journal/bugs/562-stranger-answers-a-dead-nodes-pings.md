# A stranger answered a dead node's pings

*2027-01-05*

**How it showed.** Another node took the address of a dead leader, in a grid with no spare node. The dead node stayed the leader.

**Cause.** Pings do not say who answers. The witnesses heard the stranger, so the coordinator blamed its own link, left the
term alone and offered its lease.

**Fix.** A heartbeat's answer does say who gives it. If anything but the node answers there, the coordinator's link works,
and it no longer heeds the pings for that node. Pings are unchanged.

**Test.** `a_stranger_at_a_dead_nodes_address_…` in `tools/sim/tests/terms/broken_links.rs`.

**Cost.** None.
