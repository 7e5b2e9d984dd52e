# 5423. A domain's first site was guessed from salts

**How it showed.** Found by a test of two sites on real processes, in three forms. A new tenant lost its quota, policy
and `--require-secret` within seconds, to its own empty copy. An idle sync back ended the copying of a contract for
good, and the service said nothing. At a third grid, `--accept` exited 0 and set nothing.

**Cause.** A domain that lacked the other's salt passed for the original. But a new copy had no salt yet, and after a
sync each way both had both.

**Fix.** A domain states whose copy it is, and where nothing is stated every change waits. `--accept` fails unless its
changes are what waits. See journal 5403.

**Test.** `a_new_tenant_keeps_its_contract_whichever_way_the_settings_are_synced`,
`a_tenant_without_twins_keeps_following_after_a_sync_back` and `accept_puts_its_changes_in_force_or_fails`.
