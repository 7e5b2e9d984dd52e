# 5412. A revocation waited for a long sync

**How it showed.** Found by a test of two sites on real processes. A twin wrote on for the 49 s that a run under
`--limit` had left. In a night that is hours.

**Cause.** Revocations were copied once, as a run began, and only if every supernode of the source was up.

**Fix.** `sync/revocations.rs` asks at the start, and then beside the run after each `--every`. It needs only the
supernodes that keep the tokens.

**Test.** `a_revocation_and_a_ban_on_plain_text_reach_the_standby_while_a_long_sync_runs`.
