# A sound log was flagged

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** The morning check said "far smaller" after each base backup, and "all new" when work followed a quiet
time.

**Cause.** It compares a job's last two versions, and a log's files have nothing to do with each other.

**Fix.** The hook's roots do not say how much is new, as S3's do not, and so are not compared. See
[5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `a_recovery_stops_at_a_gap…`, in `crates/gridvault/tests/grid/database/archive.rs`.
