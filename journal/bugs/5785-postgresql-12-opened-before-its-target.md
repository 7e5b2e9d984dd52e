# 5785. PostgreSQL 12 opened before its target

**Who found it.** A test that worked from the page alone, on real PostgreSQL servers.

**How it showed.** A replica was promoted, and a recovery to a later moment opened at the promotion. The page was then changed to ask for 13.

**Cause.** Only 13 and later fail if the log ends before the target.

**Fix.** The promotion is caught as in [5784](5784-a-recovery-to-a-moment-took-the-wrong-timeline.md). For any other end, the hook stops a 12 that has a
target and asks for a segment beyond the last. The page is for 12 again.
See [5780](../5780-the-hook-reads-the-records.md).

**Test.** `the_hook_stops_postgresql_12…` in `crates/gridvault/tests/grid/database/archive/timelines.rs`. Debian has only
15, so the test changes `PG_VERSION`. With `PGBIN`, all of that folder's tests have also passed on real servers of 12.3 and 17.10.
