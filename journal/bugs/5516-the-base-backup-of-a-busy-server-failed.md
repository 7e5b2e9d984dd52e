# The base backup of a busy server failed

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** The job failed at its end, whenever the server had filled a segment and made a checkpoint meanwhile.

**Cause.** `-X fetch` wants segments that the server has recycled by then.

**Fix.** `-X none`, which waits until the log is archived. Such a backup is worthless without the archive, so the job
first checks that the hook is set. See [5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `a_busy_server_recovers_to_a_moment_and_to_the_end…`, in `crates/gridvault/tests/grid/database/archive.rs`.
