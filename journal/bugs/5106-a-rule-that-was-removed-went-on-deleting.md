# 5106. A rule that was removed went on deleting

**Who found it.** A test on real processes, which froze an endpoint amid a lifecycle pass.

**How it showed.** The owner removed the rule at another endpoint and got 204. When the first woke, it deleted 21 to 61 more objects.

**The cause.** The pass read the rules before it took its ticket, sent none with markers, displacements and aborts, and a change of rules voided none.

**The fix.** The ticket comes first, and goes with everything that a rule does. A displacement may now bear a client's ticket, which its gateway checks after it has
taken its own. The sweep of idle uploads had the same gap, and bears a ticket that lapses.

**The tests** are `r2_a_rule_that_has_been_removed_deletes_nothing_that_it_had_judged` and
`r2_a_clients_ticket_stops_a_displacement_too_and_lapses_only_if_it_asks_for_that`.
