# An archive took the log of another system

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** After `pg_upgrade` of a server that had once been promoted, all was stored, and no recovery worked.

**Cause.** The hook knew nothing of whose file it stored, and the old system's history stayed.

**Fix.** The first system to archive owns the prefix. An older archive belongs to the system of its last segment. See
[5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `a_recovery_stops_at_a_gap…` and `an_archive_that_names_no_owner…`, in
`crates/gridvault/tests/grid/database/archive.rs`.
