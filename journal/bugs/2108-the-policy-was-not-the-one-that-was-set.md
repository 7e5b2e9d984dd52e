# 2108. The policy was not the one that was set

**Found by** three independent tests on real processes, and one of the operator's tools.

**How it showed.** Two `domain set` at once both exited 0, and one rule was lost. `--keep-within 0`, typed to drop that rule,
deleted all but the newest versions. `--prefix db1/ledger --keep-all` was accepted in silence, and did not cover `db1/ledger.sql`.

**Cause.** The client merged the rules, and sent the whole policy. "No rule" was 0 for a count and `None` for a span.

**Fix.** `DomainChange::Rules` names only what is to change, and the coordinator merges it. Its reply and the audit log have the
policy that results, so nothing new is stored and 0.2.0 still reads the log. A span of zero becomes no rule wherever a policy is
merged or decoded, stored ones included. `domain set --prefix` names a key that begins with the prefix and is not under it. It
does not refuse: `web1` may get its policy before its first backup, while `web10` has some.

The admin ticket as a compare-and-swap lost, since the client reads the old policy from a gateway's map, which may be behind.

**Tests.** `rules_that_are_set_at_once_all_hold_and_zero_drops_one`, `a_span_of_zero_is_no_rule_wherever_it_comes_from` and
`a_prefix_names_a_key_that_begins_with_it_and_is_not_under_it`.
