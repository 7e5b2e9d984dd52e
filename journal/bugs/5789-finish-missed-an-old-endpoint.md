# 5789. `upgrade --finish` missed an old endpoint after a coordinator's restart

**Who found it.** A test of the operator's tools on real processes.

**How it showed.** Within 10 s of a coordinator's restart, `--finish` succeeded although an S3 endpoint ran the old release. The endpoint then ended, and
there was no way back.

**Cause.** Coordinators know endpoints only from their announcements, which come every 10 s.

**Fix.** A coordinator raises no level in its first 22 s, which allows for one lost announcement. The error is one that the command retries.
The simulator has no endpoints, and its random runs restart coordinators more often than that. So the wait is zero there, unless a scenario
sets it. Else few runs would finish an upgrade among faults.

**Test.** `r26_a_coordinator_that_has_restarted_raises_no_level…` in `tools/sim/tests/levels.rs`.
