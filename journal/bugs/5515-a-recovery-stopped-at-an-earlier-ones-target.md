# A recovery stopped at an earlier one's target

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** A recovery without a target paused at the first commit, with 2 of 5 orders.

**Cause.** The page left `recovery_target_time` in `postgresql.auto.conf`, and so in each later base backup.

**Fix.** Taking over resets each setting, and the steps remove old targets first. See
[5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `a_busy_server_recovers_to_a_moment_and_to_the_end…` and `an_archive_that_names_no_owner…`, in
`crates/gridvault/tests/grid/database/archive.rs`.
