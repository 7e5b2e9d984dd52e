# 5783. A recovery followed a replica that had lagged within a segment

**Who found it.** A test that worked from the page alone, on real PostgreSQL servers.

**How it showed.** A replica had half of the old primary's last segment, and was promoted. The recovery opened without the commit in the
other half. With a lag of one more segment it stopped.

**Cause.** Forks were compared by whole segments. Besides, only a timeline's own fork was looked at, though an earlier one can lie in
the same segment.

**Fix.** For each fork in the segment that had no target, the hook looks for a commit of the parent beyond it.
See [5780](../5780-the-hook-reads-the-records.md).

**Test.** `a_recovery_stops_if_a_replica_was_promoted…` in `crates/gridvault/tests/grid/database/archive/timelines.rs`.
