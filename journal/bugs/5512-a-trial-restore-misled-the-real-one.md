# A trial restore misled the real one

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** After one trial by the page, the real recovery opened with 1 of 100 rows.

**Cause.** The trial kept the server's `archive_command`, and so archived timeline 2. A recovery follows the latest
timeline.

**Fix.** The page's steps empty `archive_command`, and taking over resets it. If a copy archives all the same, the job
shows as failed, and a recovery stops at the fork. See [5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `a_busy_server_recovers_to_a_moment_and_to_the_end…` and `a_recovery_asks_which_server_was_the_real_one…`, in
`crates/gridvault/tests/grid/database/archive.rs`.
