# A gap in PostgreSQL's log passed for its end

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** One segment had been deleted, or had gone to the standby. The server opened with 0 of 100 rows, and
no error.

**Cause.** The hook passed every "no such key" on, and PostgreSQL takes that for the end.

**Fix.** It lists both sites, and says so only if the archive is this server's and nothing follows. A second version
with other content, or a file that is no segment of this system, stops the recovery too: PostgreSQL would end its replay
there. See [5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `a_recovery_stops_at_a_gap…` and `the_log_turns_to_the_standby…`, in
`crates/gridvault/tests/grid/database/archive.rs`.
