# 2111. A retry was refused for another reason

**Found by** an independent test of the raw API.

**How it showed.** A commit was refused for a full quota. Once that was raised, its retry was told that a condition had failed,
though it had none.

**Cause.** A gateway refused a request by giving it a condition that never holds, and the leader remembered a conflict.

**Fix.** The request carries the refusal itself into the log. One case is still remembered as a conflict: a receipt that expires
amid the check. A gateway turns an expiry into "try again" while the request's own receipts are valid, so a retry with renewed
receipts would have gone on for hours. Answering `NeverApplied` for any conflict without a condition lost too: that error means
that an epoch has passed, and the simulator rightly checks it.

**Test.** `r2_a_request_that_is_doomed_with_a_stale_receipt_is_not_applied_with_a_fresh_one`.

**Cost.** If a commit meets a lost block and its answer is lost, the backup now fails even if the block has come back meanwhile.
