# 5425. Four gaps in the cures for two sites

**How it showed.** Found by a second, independent test of two sites on real processes. (1) An empty domain that followed
one grid's tenant was taken by another grid's tenant of the same name, which the statement of journal 5403 had made
possible. (2) `--at` passed over a misdated version at the standby. (3) `lock KEY` locked the stale version after a
failover. (4) `--require-secret` waited for a long run to end.

**Cause.** (1) Only salts made a namesake taken. (2) Both sites' versions were filtered by date before any check of the
dates. (3) It asked one site. (4) Only revocations were copied beside a run.

**Fix.** (1) A statement makes it taken too. (2) A date in the future, or against the order, fails the read. (3) It
fails while the standby has a newer version. (4) The rule goes on beside the run too.

**Test.** `a_name_counts_only_where_no_identity_speaks`,
`no_time_chooses_a_version_while_the_standby_has_one_from_the_future`,
`a_client_with_a_standby_reads_the_newest_that_it_has_stored_at_either_site` and
`a_revocation_and_a_ban_on_plain_text_reach_the_standby_while_a_long_sync_runs`.
