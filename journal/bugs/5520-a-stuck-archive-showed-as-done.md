# A stuck archive showed as done

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** The hook refused each file, and the morning check showed its job as done.

**Cause.** A refusal was the script's own, and the grid heard nothing of it.

**Fix.** Each failure is reported as the job's, unless the site is silent. See
[5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `a_recovery_stops_at_a_gap…`, in `crates/gridvault/tests/grid/database/archive.rs`.
