# 2110. A commit that was never to be applied was applied

**Found by** an independent test of the raw API, with a frozen gateway.

**How it showed.** A retry of a `Commit` was told `gridvault-never-applied`. The first attempt then became the newest version. In a
full domain, such a commit was told to retry for hours.

**Cause.** A gateway refuses a request by sending it doomed, so that the leader remembers the refusal. The client's placeholder
receipt had no epoch, and a leader turns an expired receipt down without remembering anything.

**Fix.** Dooming a request gives its receipt the request's own epoch.

**Test.** `r2_a_request_that_is_doomed_with_a_stale_receipt_is_not_applied_with_a_fresh_one`.
