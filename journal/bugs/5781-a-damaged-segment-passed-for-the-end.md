# 5781. A damaged segment passed for the end of PostgreSQL's log

**Who found it.** A test that worked from the page alone, on real PostgreSQL servers.

**How it showed.** One byte of a segment went bad in `pg_wal` while the grid was away. The recovery to the end opened with order 1 of 4, and no
error, although sound segments followed.

**Cause.** PostgreSQL ends at the first record that it cannot read, and never asks for the next segment. The hook checked only a
segment's header.

**Fix.** The hook makes PostgreSQL's own checks on each page and record, also across segments, and stops the recovery. When it
archives such a segment, it warns.
See [5780](../5780-the-hook-reads-the-records.md).

**Test.** `a_recovery_stops_at_a_damaged_record…` in `crates/gridvault/tests/grid/database/archive/damage.rs`, and the
seeded tests of `records.rs`.
