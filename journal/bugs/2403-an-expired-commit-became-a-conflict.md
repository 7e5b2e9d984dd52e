# 2403. An expired commit became a conflict

**Found by** an independent test of the raw API, and left open in [2111](2111-a-retry-was-refused-for-another-reason.md).

**How it showed.** A commit with an expired receipt was told `NeverApplied`. Its retry with a fresh one was told that a condition
had failed, though it had none.

**Cause.** The leader remembered the refusal as a conflict. A remembered `NeverApplied` would have been retried for hours.

**Fix.** It remembers a refusal that means only this, and every gateway answers that with `NeverApplied`. The simulator and the
fault test demanded an expired epoch in the very attempt. They now accept one in any attempt of the request, as R2 implies.

**Test.** `r2_a_commit_that_was_refused_for_an_expired_receipt_gets_the_same_answer_with_a_fresh_one`.
