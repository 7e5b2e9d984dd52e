# A leader had no limit of its own on reads

*2027-01-05*

**How it showed.** Reads of a wide pointer block through 11 gateways, whose replies did not get through, left its leader
with all those replies in memory. Each gateway bounds its own, so the sum grows with the grid.

**Cause.** The peer port bounds the requests that it handles, and the unsent replies of each connection, but not of all.

**Fix.** A node counts its leaders' replies to `Locate` and to listings until they are sent, if they are over 64 KiB. Beyond
128 MiB it answers that it is overloaded, and the gateway tries again (`node/unsent.rs`). Fragments are bounded as before,
by their readers' turns and for each connection.

**Test.** `reads_through_every_gateway_leave_a_leader_with_a_bounded_amount_to_send` in `sim/tests/hostile.rs`.

**Cost.** During such a flood, other tokens' long listings and reads of pointer blocks at that node wait too.
