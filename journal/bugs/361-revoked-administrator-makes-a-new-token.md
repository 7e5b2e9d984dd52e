# A revoked administrator made a new token

*2027-01-05*

**How it showed.** A node was frozen while an administrator was revoked. When it woke, it made the thief a new
administrator, and revoked an honest token.

**Cause.** Only the gateway checked an admin command's token.

**Fix.** The coordinator checks it against the draft of the map, and the leader before it issues a token. But the node that
missed the revocation may be that leader. So a gateway hands out a new token, the tokens, the domains or the log only once
nine peers of the supernode that keeps the tokens have admitted the caller, and a revocation returns only once four of them
know of it. A leader that has not heard may still list a new token, but nobody ever gets its secret.

**Tests.** `tokens::a_revoked_administrator_is_not_obeyed_at_a_node_that_has_not_heard_of_it` and
`a_revocation_is_not_acknowledged_while_nine_of_the_peers_that_keep_the_tokens_may_not_know_of_it`.

**Cost.** One more round trip to 12 nodes for those commands, `--domain` included (not measured). They need a gateway that
reaches nine of them.
