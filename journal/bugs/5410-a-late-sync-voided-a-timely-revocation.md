# 5410. A late sync voided a timely revocation

**How it showed.** Found by a test of two sites on real processes. A stolen client's file stored junk at the standby,
and was revoked at the first site a day later. No sync got through for a week. Then both sites deleted every good
version for the junk.

**Cause.** The sync stopped the twin as of its own time. The first site believed the standby's word that the junk had
passed its probation, though it had revoked that very client.

**Fix.** No run vouches for a copy while either grid has stopped its writer or that writer's twin
(`client/sync/writers.rs`). See journal 5400.

At level 13 the sync also carries the time (`a_revocation_counts_at_the_standby_from_when_it_was_made`).

**Test.**
`r25_the_first_site_vouches_for_nothing_that_a_revoked_clients_twin_has_written_though_the_standby_has_not_heard`.
