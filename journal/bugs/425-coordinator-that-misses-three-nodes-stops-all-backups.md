# A coordinator that missed three nodes stopped all backups

*2027-01-05*

**How it showed.** The active coordinator could not reach three of 14 nodes, which everybody else reached. Backups stopped
for as long as that lasted, while `status` showed 14 of 14 up.

**Cause.** A node that misses heartbeats is down, even if every witness hears it. The coordinator ended working terms for
successors with only 11 peers, and offered its lease only if it missed half of all slots.

**Fix.** The witnesses go on pinging a node that is down, until most of them miss it too. Until then it is *disputed*. A term
whose missing peers are all disputed is not ended for a successor that cannot write, unless its leader says that it is
broken. If a disputed node still owns a slot after 2 s, the coordinator offers its lease.

Seed 488 then showed a hole: of two missed nodes, one was found down 0.1 s before the other, which was meant to stand in for
it. A successor no longer counts on a node that has been silent for a second. Links that break a second or two apart,
for all coordinators, can still leave a read-only term.

**Tests.** The scenarios `a_coordinator_that_misses_three_nodes_leaves_a_working_term_alone` and
`a_coordinator_that_misses_three_nodes_makes_way_for_one_that_reaches_them`, and the theme `spares`.

**Cost.** A node that has really died is pinged for about a second more. If no spare node can replace it, the read-only
term begins that much later. Coordinators that all miss the same nodes pass the lease around every few seconds, and
garbage collection may not finish meanwhile. A node that restarts while no coordinator reaches it cannot rejoin.

**Attacked.** These held: three coordinators that all miss one to five nodes for ten minutes (backups go on, and no
generation is spent), and the death of a leader or a peer while two others are disputed.

**Since.** What was left open is mended in [560](560-node-returns-behind-a-broken-link.md) and
[561](561-failover-drops-a-peer-that-only-the-coordinator-misses.md).
