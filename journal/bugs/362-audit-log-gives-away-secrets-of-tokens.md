# The audit log gave away the secrets of tokens

*2027-01-05*

**How it showed.** An administrator sent a logged `create_token` again, and was given that token's secret.

**Cause.** The same name and request number passed for a retry, from anybody, and the number was in the log.

**Fix.** The gateway replaces the number by a MAC of the whole request and its sender. That is what is stored and logged. To
pass for a retry, a caller now needs the same token, the same fields and the original number, which is kept nowhere. Numbers
in old entries and exported logs are of no use either, since they too would go through the MAC. No time limit is needed.

**Test.** `tokens::only_its_own_retry_gets_a_tokens_secret_again`.

**Cost.** None, but a retry that spans the upgrade is told that the name is taken.
