# S3, attacked over TLS and with virtual-hosted names

*2027-01-05*

Somebody who had not written the endpoint attacked it, with a certificate for `s3.test` and `*.s3.test`. What broke is in
[641](641-forged-object-takes-backups-along.md), [642](642-s3-serves-another-grids-token.md) and
[645](645-s3-connections-outside-memory.md), and here:

**A misspelt `--dns-name`,** such as `*.s3.test` or `https://s3.test`, was accepted and matched no host. A virtual-hosted
request then had the first folder of its key taken for its bucket: a get of `other/a` returned `a` from the bucket
`other`. Such a name is now refused at the start (`a_name_under_which_no_host_would_name_a_bucket_is_refused`). The same
happens under a well-formed name that the endpoint was not told of. That request is, byte for byte, a valid one in path
style; see [741](741-unknown-host-deletes-from-another-bucket.md).

**What held.**

- With each of the three kinds of signature: another `Host`, two of them, none, an absolute URI that names another bucket,
  `X-Forwarded-Host`, a fragment, `OPTIONS *` and `CONNECT`. Only the host that was signed is obeyed, and SNI plays no part.
- Buckets with dots, and one named like the endpoint. Keys such as `/`, `//x`, `../x`, `x%2Fy` and the bucket's own name,
  also as sources of copies. Empty, misspelt and impossible versions' ids, in a query, a source or XML.
- HTTP/2 is not offered, and its preface ends the connection. A body that TLS ends early, or that has two lengths, stores
  nothing. Beside 1,500 stalled handshakes a request is served, and they are closed within ten seconds.
- Keys in a batch of deletions with comments, entities, spaces and line ends. Holds and retentions in another domain.
- The sweep of abandoned uploads in three domains at once, beside a live one.
- The boto3 tests of objects, versions, markers, uploads and locks, in virtual-hosted style. awscli (with a bucket with a
  dot, and a presigned link), rclone and restic, in that style.

**Cost.** None.
