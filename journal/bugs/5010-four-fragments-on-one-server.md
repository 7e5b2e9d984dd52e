# 5010. Four fragments came to lie on one server

**Found by:** Tests of growth, of full disks and of stalled servers, on real processes.

**How it showed.** Four servers of four nodes got a fifth with larger drives, or filled one disk, or had one server stall twice.
The grid was `healthy, settled` with four slots of a supernode on one host, and without that host no old backup could be read. A
drain could do the same unasked.

**Cause.** Three a host was only one more quota. The quotas of small hosts could add up to under 12, and a third slot on a small
host then ranked with a fourth on a large one. The relief of a full disk and the stand-in of a slow one did not ask at all.

**Fix.** `Vacancy` admits every change of owner, with the limit as a rule above room and quotas
([5000](../5000-one-home-and-one-admission.md)). A crowded grid is not settled. `node drain` asks first.

**Tests:** `r12_no_larger_server_gets_a_fourth_slot`, `placement/tests/properties.rs`, the theme `servers`, and
`a_drain_that_would_cost_the_margin_of_hosts_asks_first`.
