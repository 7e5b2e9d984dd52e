# 2559. A collected block was called lost

**Found by** the fault test, in its first run with `unheeded`. Twice in four minutes a root was refused because a block was "lost", with at most three nodes down. The fault had
no part in it: each request had a receipt that was three epochs old, and its block had rightly been collected.

**Cause.** The commit check takes a block that is in no index for lost. It comes before the leader's look at the receipt's age.

**Fix.** If any of the request's receipts has expired, the answer is that. A client then renews them, and so meets a real loss all the same.

**Test.** `r14_a_block_that_was_collected_after_its_receipt_had_expired_is_not_called_lost`.
