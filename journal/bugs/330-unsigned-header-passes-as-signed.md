# unsigned-header-passes-as-signed

*2027-01-05*

**How it showed.** Whoever had one signed request could add `x-amz-copy-source` or the bypass of governance to it,
without the secret.

**Cause.** The endpoint and `s3s` each parsed `Authorization`, and found different lists of signed headers in it.

**Fix.** `http/signature.rs` parses the signature once, before `s3s` is called, and takes only what has a single
reading: one signature, the exact algorithm, three fields, and a sorted list of distinct headers that are all there, are
UTF-8 and include `host`. The later checks use that result.

A related fault: `BUCKET.NAME` with capitals or a final dot was taken for the endpoint's own name, and so the key's
first folder for the bucket. Hosts are now compared as DNS compares them.

**Test.** `test_no_header_passes_as_signed_that_is_not` and `test_every_spelling_of_a_host_names_its_bucket` in
`crates/gridvault/tests/s3/limits.py`.

**Cost.** A client that does not sign `host` is refused, as S3 refuses it.
