# 686. A retried completion did not find its version under a newer one

**How it showed.** Found by a tester, on real processes. In a bucket with versioning, the retry got `NoSuchUpload` although its
version was there, so the client took a stored backup for a failed one.

**Cause.** With the upload's record gone, only the newest version was looked at.

**Fix.** If that is another, the key's versions are listed.

**Test.** `a_completion_can_be_repeated_after_a_refusal_a_collection_or_a_newer_version`. The test of
[157](157-ended-upload-still-commits.md) expected `NoSuchUpload` here. It now expects that version's id, and still no further version.

**Cost.** A listing, for such a retry.
