# 5413. A mirror deleted its last numbered copy

**How it showed.** Found by a review of tests that had been weakened, and shown on real processes. The mirror had
removed `dump-2` itself. When the source expired `dump-1`, the mirror deleted that too, its last dump, and exited 0.

**Cause.** Since series are stated, each numbered key is a series by itself, and one that has ended at the source needed
no successor. The test had been given dated keys.

**Fix.** Before the last copy of an ended series goes, the sync lists the whole domain. If the source shows any series
of which the target has removed every good version, the copy stays, and the run exits 1. Dates and keys are not asked
which it is. That costs one full listing in a run that ends a series, and a mirror whose operator has removed a whole
key keeps ended series until `--again` or `rm`.

**Test.** `r23_a_mirror_keeps_the_last_copy_of_numbered_keys_that_no_policy_joins`, which is back, and
`r23_a_mirror_keeps_its_last_copy_if_it_has_removed_an_heir_of_another_day_and_name`.
