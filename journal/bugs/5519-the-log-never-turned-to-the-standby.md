# The log never turned to the standby

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** The first site was lost. Nothing was archived, and `pg_wal` grew.

**Cause.** The hook began with a `get`, and a read never turns.

**Fix.** It looks and stores at one site, and does both at the other if that is silent. See
[5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `the_log_turns_to_the_standby…`, in `crates/gridvault/tests/grid/database/archive.rs`.
