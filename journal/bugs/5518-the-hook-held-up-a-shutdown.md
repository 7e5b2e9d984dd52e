# The hook held up a shutdown

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** With the grid away, a restart refused connections for over 28 minutes.

**Cause.** Each of PostgreSQL's six tries waited for five minutes.

**Fix.** A site gets 8 seconds without progress, or 2 if no gateway can be reached. The same shutdown took 18 s. See
[5500](../5500-an-archive-that-answers-on-evidence.md).

With two sites, both frozen, a shutdown still took 130 s. So a site gets 3 seconds once `postmaster.pid` says `stopping`.
It then took 51 s.

**Test.** `a_busy_server_recovers_to_a_moment_and_to_the_end…`, which stops the server in an outage, in
`crates/gridvault/tests/grid/database/archive.rs`.
