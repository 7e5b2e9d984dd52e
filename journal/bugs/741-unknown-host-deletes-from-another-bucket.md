# A request under an unknown name deleted from another bucket

*2027-01-05*

**How it showed.** At an endpoint with `--dns-name s3.test`, a deletion of `web/a` from the host `other.alias.test` deleted
`a` from the bucket `web`, and succeeded ([640](640-s3-attacked-over-tls-and-virtual-hosts.md)).

**Cause.** Every host outside `--dns-name` was taken for the endpoint itself.

**Fix.** An endpoint that has a `--dns-name` refuses every other name with a dot in it. Addresses, and names such as
`localhost`, can hold no bucket, and still work. An endpoint without `--dns-name` knows none of its names, and takes every
request for one in path style, as before.

**Test.** `test_a_host_under_another_name_reaches_no_bucket` in `gridvault/tests/s3/limits.py`.

**Cost.** Clients that reached such an endpoint in path style under a second name must use its `--dns-name`, or an address.
The error says so.
