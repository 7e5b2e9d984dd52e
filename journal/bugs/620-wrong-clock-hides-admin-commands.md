# One wrong clock hid admin commands, and let a thief make administrators

*2027-01-05*

**How it showed.** Found by reading. A token that was made through a gateway whose clock was slow bore an old date in
`token list`, and `log --since` left it out, like any other admin command there. The guide tells the victim of a theft to go
by just those dates, and the thief chooses the gateway. If that gateway's clock and the leader's differed by ten minutes,
the thief could also go on making administrators while the authority revoked them
([447](447-thief-makes-administrators-faster-than-they-are-revoked.md)). And `log --since` on a machine with a fast clock
printed nothing, and exited 0.

**Cause.** Each of the three went by one clock: the gateway's, the leader's and the client's.

**Fix.** All three go by the peers' median, as roots and locks do. Making or revoking a token waits for nine clocks, since
it needs nine of those peers anyway. Other commands must work in an outage, and take the median of the peers that answer
within 2 s.

**Tests.** `tokens::wrong_clocks_hide_no_admin_command_in_the_past_or_the_future`,
`tokens::a_wrong_clock_neither_lets_a_thief_make_administrators_nor_keeps_the_owner_from_it`, and on real processes
`four_wrong_clocks_lift_no_lock_and_hide_nothing_in_the_audit_log`. The simulator's theme *thief* checks a token's date.

**Cost.** Twelve small calls for each admin command, and 2 s more while over three of those peers are silent. Not
measured. No format changes.
