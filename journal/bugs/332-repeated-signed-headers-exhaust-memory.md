# repeated-signed-headers-exhaust-memory

*2027-01-05*

**How it showed.** One request of 64 KB, with no token, took 470 MiB of an endpoint's memory.

**Cause.** `s3s` copies a header once for each time that `SignedHeaders` names it, before it compares signatures.

**Fix.** The strict parse of [330](330-unsigned-header-passes-as-signed.md) takes each name once, in a header or in the
query. A header or a parameter may also have at most 16 KiB, since an error may quote it at seven times its length.

**Test.** `test_each_signed_header_is_listed_once_and_is_there` and `test_an_error_quotes_no_long_field` in
`crates/gridvault/tests/s3/limits.py`.

**Cost.** Longer fields are refused. S3 allows 8 KB for all of them.
