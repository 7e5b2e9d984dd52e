# 5426. A mirror deleted its last numbered S3 object

**How it showed.** Found by a second, independent test of two sites on real processes. It was bug 5413 again, through
S3.

**Cause.** Objects were left out of that rule.

**Fix.** An object's heir may be any other of its bucket. So that a mirror of S3 is not listed whole in every run, the
full listing is made only if the mirror lacks a version that it is not to get.

**Test.** `r23_a_mirror_keeps_the_last_object_of_a_bucket_in_which_it_has_removed_another`.
