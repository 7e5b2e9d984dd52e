# 5784. A recovery to a moment took the wrong timeline

**Who found it.** A test that worked from the page alone, on real PostgreSQL servers.

**How it showed.** Three scripts opened a server without commits that were archived before the moment. With `current`, it followed a deposed
primary that had committed once more. With `latest`, in two ways, it followed an earlier try that had taken over, and opened at
that try's moment. Going by the code, `current` with no target also opened at a promotion.

**Cause.** The hook did not know the recovery's target, and the page left the choice of the timeline to its reader.

**Fix.** The hook asks the server's program for its settings, and stops at once unless the recovery heads for the timeline that was in
use at the moment. Its message names that timeline.
See [5780](../5780-the-hook-reads-the-records.md).

**Test.** `a_recovery_does_not_follow_a_deposed_primary…` and `a_recovery_to_a_moment_does_not_follow…` in
`crates/gridvault/tests/grid/database/archive/timelines.rs`.
