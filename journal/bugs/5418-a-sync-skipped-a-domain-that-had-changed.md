# 5418. A sync skipped a domain that had changed

**How it showed.** Found by a test of two sites on real processes. A version that was stored, copied and removed within
one run stayed at the mirror. A backup that was deleted at the target during a sync back was never returned. Every later
run exited 0.

**Cause.** A mark hashed the source as it was before the run, and the target as it was after it. The run had seen
neither state.

**Fix.** A domain is marked only by a run that has done nothing in it, and after which neither fingerprint differs.
Earlier marks are not believed. The cost: a domain that has changed is looked at twice.

**Test.** `no_sync_skips_a_domain_that_has_changed_at_the_target_during_the_run_before`.
