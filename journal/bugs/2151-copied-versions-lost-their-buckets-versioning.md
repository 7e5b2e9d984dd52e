# 2151. Copied versions lost their bucket's versioning

**Who found it.** Independent tests of access control and of the operator's tools.

**How it showed.** One `PutObject` at the second site deleted all copied versions of its key. That bucket had no
versioning there, because the source's token was for one folder, or the source's bucket had been deleted and made again,
or somebody had created it at the target first. And once a mirrored bucket's settings changed, every `sync --deletions`
exited 77.

**The cause.** A token for a folder could not read its bucket's record, which `sync` took for no record. It held back
the record of a deletion, but not that of the next bucket of the name. And an administrator who acts in one domain could
not delete a former record.

**The fix.**

- S3 frees no copy of a version with an id, unless it is given that id. This alone prevents the loss, whatever becomes
  of the record.
- A token reads the record of the bucket in which its prefix lies. To write it still takes the whole bucket.
- A record that ends versioning or Object Lock counts as a deletion, since only a deletion can do that.
- An administrator may delete buckets' records within a domain.

To merge the source's settings into a bucket that the target has made was rejected: a `copy` token could then change a
bucket that is in use.

**The cost.** An `append` token's overwrite has an id even in a bucket without versioning. Its copy now outlasts an
overwrite at the second site.

**The test.** `no_write_at_the_second_site_frees_the_copied_versions_of_a_bucket_with_versioning`.
