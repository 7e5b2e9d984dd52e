# unread-replies-escape-memory-limit

*2027-01-05*

**How it showed.** A `read` token left 100 listings of 5 MB unread, which held 516 MiB of an endpoint with 64 MiB.

**Cause.** A request's reservation was a flat 1 MiB, and ended when its handler returned. The end of a download escaped
in the same way, and so did megabytes in each socket and in TLS.

**Fix.** The reservation shrinks to the reply's size, and is tied to its bytes, as it is to each piece of a download. A
reply that needs more takes it at once, or becomes `SlowDown`. So that this is rare, a page of a listing ends before 1
MiB, and an XML body reserves six times its size. TLS and the socket (by `TCP_NOTSENT_LOWAT`) each take 128 KiB that
cannot be sent.

**Test.** `test_a_reply_counts_until_it_is_read` in `crates/gridvault/tests/s3/limits.py`.

**Cost.** A page has under 1,000 entries if its keys average over 400 bytes. The speed of downloads was not measured.

## Attacked

A search for a key's versions, as for `versionId=null` or in a put over a backup, reads pages of 512 KiB that nothing
counted, and a batch of deletions makes 64 at once. Eight `read` tokens took 512 MiB of an endpoint with 64 MiB by
`HeadObject` alone. Searches now reserve from a pool of their own, since their requests may hold other memory already.
The test is `s3::searches_for_versions_take_turns`. The pool is a quarter of `--memory`, on top of it, so one token
makes 192 searches at once by default, and 12 with the least memory. The same attack now takes 143 MiB, where as many
ordinary requests take 114. The speed was not measured.

These held: request targets that are no path, hosts that are no bucket, keys with white space or comments in a batch of
deletions, and copies from keys that look like queries.
