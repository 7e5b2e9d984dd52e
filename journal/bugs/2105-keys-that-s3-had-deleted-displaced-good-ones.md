# 2105. Keys that S3 had deleted displaced good ones

**Found by** an independent test of S3 beside a `--together` policy.

**How it showed.** Of four nights under `--keep-last 2`, S3 deleted the last two, and the grid the first two.

**Cause.** The grid left delete markers out of a series, so the judge did not know what they hid.

**Fix.** A series has the markers of its keys, and the grid's judge always keeps them. That alone would have been a new loss: a
marker counted as not good, and so displaced incomplete versions. Markers are now a third grade, below those.

**Tests.** `keys_that_s3_has_deleted_displace_none_under_the_grids_policy_and_keep_their_markers`, and
`a_delete_marker_does_not_even_displace_a_distrusted_version`.
