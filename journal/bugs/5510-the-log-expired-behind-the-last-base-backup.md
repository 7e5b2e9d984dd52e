# The log expired behind the last base backup

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** The base backup kept failing while the page's two `expire` commands ran. The server opened with 0 of
4 orders.

**Cause.** Each `--keep-within` counted back from its own series' newest version, so nothing tied the log to a base
backup.

**Fix.** The hook's `expire` reads where each base backup begins, and deletes only what none needs. It goes by no date.
See [5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `a_busy_server_recovers_to_a_moment_and_to_the_end…`, in `crates/gridvault/tests/grid/database/archive.rs`.
