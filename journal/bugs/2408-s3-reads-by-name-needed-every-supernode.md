# 2408. Reads through a dotted name needed every supernode

**Found by** an independent test of the S3 endpoint.

**How it showed.** With one supernode down, objects could be read by the endpoint's address, and not by `s3.example.test`.

**Cause.** [2301](../2301-a-virtual-hosted-request-acted-on-another-key.md) rules out a bucket `s3.example` for each request. A bucket
exists while any key begins with its name, so that takes a listing.

**Fix.** A read skips that if its host is in the certificate, or is the one through which its bucket was made. A write still checks,
since a wrong one destroys data. Through any other dotted name, reads still need every supernode, or `--dns-name`.

**Test.** `test_a_read_by_the_name_that_its_bucket_was_made_through_looks_for_no_other_bucket`.
