# 2301. A virtual-hosted request acted on another key

**Who found it.** It was a caveat of the manual ([1160](1160-attack-directories-disks-and-s3.md)). An independent test
of the known bugs showed the loss with boto3.

**How it showed.** With a wildcard name for an endpoint without `--dns-name`, a put of `web/a` in the bucket `web`
overwrote `a`, and one of `logs/c` in a bucket that does not exist overwrote `c` in `logs`.

**Cause.** The check looked only at the host's first label, only if that bucket existed, and not if the path named it
too.

**Fix.** Every way to cut the host into a bucket and a rest is a reading. One is refused if that bucket exists, or if
the rest is known as a name of the endpoint. Two things tell such names: the certificate, and the record of the bucket
that the path names, which now keeps the host through which it was made.

| Option | Verdict |
|---|---|
| Refuse every dotted name that is not configured | Complete, but stops every endpoint behind a proxy at the upgrade. |
| Ask DNS whether the rest leads to the same address | Puts a resolver into each request, and `example.net` often shares a proxy with `s3.example.net`. |
| Remember the names that each endpoint has seen | Forgotten at a restart, and different at each endpoint. |
| The certificate, and the bucket's record | Chosen. |

A test of the fix found that `endpoint.gridvault` was refused, for the name that every certificate has. That one does not count.

**What is left.** Nothing in a request tells `typo.s3.example.net` from `backup.eu.example.net`. Under TLS, the default,
the certificate settles it. With `--plain`, under a name that the certificate lacks, a request for a bucket that does
not exist is still read in path style if its key's first folder is a bucket that was made by 0.2.0, by `put`, or through
another name.

**Tests.** `test_a_host_that_begins_with_the_same_or_a_dotted_bucket_is_refused` and
`test_a_host_under_a_known_name_of_the_endpoint_is_refused_though_it_names_no_bucket`. An older test had demanded that
`BUCKET.example.net/BUCKET/a` succeeds, which is the bug. It now does only through the name by which the bucket was
made.

**Cost.** By a dotted name and without `--dns-name`, a request takes one more lookup, and a lookup and a listing for
each further dot.
