# 5109. S3 gave errors that no client retries, on a busy key and after `gc`

**Who found it.** Tests of S3 under load and kills, on real processes.

**A busy key.** With 20 writers, a fifth of the plain deletions lost 16 swaps and got 409. A request without a condition now gets `SlowDown`.

**After `gc`.** An endpoint died amid a completion, and `gc` ran through the epochs for which the grid remembers a request. A retry could not tell whether the object had
been made, and discarded the parts. An object that was made and is gone has left a tombstone. So the upload is open if the key has none since it began, for
four hours after the claim. `a_completion_that_was_given_up_can_be_repeated_after_a_collection` tests that.
