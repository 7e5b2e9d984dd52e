# 5415. `--require-secret` waited to go on, and went off at once

**How it showed.** Found by a test of two sites on real processes. A tenant's rule was lifted at the standby with no
acceptance, and a new one did not hold there until it was accepted. So the standby stored plain text.

**Cause.** A change counted as harmless if it refused less. But plain text that has been stored cannot be taken back.

**Fix.** The two have changed places. The cost: a thief of the first site's administrator's token can stop plain backups
and plain copies at the standby, and a tenant's plain history must be synced before its rule is.

**Test.** `a_standby_refuses_plain_text_at_once_and_takes_it_again_only_when_that_is_accepted`.
