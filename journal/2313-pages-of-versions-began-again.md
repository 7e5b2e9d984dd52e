# 2313. Pages of versions began again

**Who found it.** An independent test of the S3 endpoint.

**How it showed.** A sync had returned an object's old versions, under higher numbers. A client paged through the
versions, kept two, and deleted the rest. After it had deleted a page's last, the next page began with the newest again,
so it deleted all.

**Cause.** The marker was a version's number. A late copy's place is in its root, and with that gone, the number was
taken for the place.

**Fix.** The marker of a late copy carries its place. Pages among such copies read all of the key's versions, since the
grid's own shortcut also finds the place by the root. Test:
`a_page_of_versions_goes_on_after_a_late_copy_that_has_been_deleted`.

## A bucket that was missing for one token

The same test found that a token for one folder got `NoSuchBucket` once that folder was empty, if the bucket had no
record. The endpoint looked for a key as that token. It now looks in the whole domain. Test:
`test_a_bucket_without_a_record_exists_for_a_token_whose_own_folder_is_empty`.
