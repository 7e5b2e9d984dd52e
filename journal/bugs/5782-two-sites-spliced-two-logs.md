# 5782. A recovery spliced the logs of a server and its clone

**Who found it.** A test that worked from the page alone, on real PostgreSQL servers.

**How it showed.** The real server stored a segment at the standby, and a clone stored the same name at the first site. The recovery opened
with the clone's row in place of the real one.

**Cause.** The standby was asked only for what the first site lacked.

**Fix.** Each name is looked up at both sites. A version at the standby that has another address is read and compared.
See [5780](../5780-the-hook-reads-the-records.md).

**Test.** `a_recovery_stops_if_the_sites_have_segments_of_two_servers…` in `crates/gridvault/tests/grid/database/archive/damage.rs`.
