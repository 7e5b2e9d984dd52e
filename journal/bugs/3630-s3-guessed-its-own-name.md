# 3630 S3 guessed its own name

**The problem.** An endpoint with `--plain` and no `--dns-name` took `typo.s3.example.net/logs/c` for the object `c` of
the bucket `logs`, and overwrote it. [2301](../2301-a-virtual-hosted-request-acted-on-another-key.md) had tried each
reading of a host against the buckets that exist, the certificate, and the name through which a bucket was made. No such
test can refuse a bucket that does not exist. Looking for buckets also made requests through a dotted name need every
supernode ([2408](2408-s3-reads-by-name-needed-every-supernode.md)).

**The cure.** The endpoint answers only to names that it was told, and asks the grid nothing about a host. That deletes
the readings, their lookups, and the name in a bucket's record. Both known issues go with them.

**What it costs.** An endpoint behind a proxy, or under an alias, stops with a clear error until it has `--dns-name`. A
second dotted alias has to be in the certificate.

**Options.**

- Believing every name of the certificate: one that lists `logs.s3.example.net` beside `s3.example.net`, in place of a
  wildcard, would bring the bug back. So a certified name under another is refused. That also refuses
  `backup.example.net` beside `example.net`, until it is the `--dns-name`.
- Several `--dns-name`s: not built. Two of them can overlap, which is a guess again.
