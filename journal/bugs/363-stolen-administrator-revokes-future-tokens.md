# A stolen administrator revoked future tokens

*2027-01-05*

**How it showed.** A thief revoked serial numbers that had not been issued. Every later token was revoked from birth, the
authority's rescue included.

**Cause.** The gateway took any serial number, beside any name.

**Fix.** The token is always looked up by name, and a serial number that is given must be its own. `token revoke` takes
`--authority`. In a grid that has such revocations already, the leader skips those numbers, with the record of
[366](366-full-token-table-is-full-for-ever.md).

**Tests.** `tokens::only_a_token_that_has_been_issued_can_be_revoked_and_only_under_its_own_name` and
`no_token_is_revoked_from_birth_in_a_grid_that_took_such_revocations_in_the_past`.

**Cost.** Through the API, a revocation by serial number now needs nine peers of the supernode that keeps the tokens, as
`token revoke` always has.
