# 2309. The audit log missed changes to buckets

**Who found it.** An independent test of S3, tokens and tenants.

| How it showed | Cause | Fix |
|---|---|---|
| An administrator ended a bucket's versioning with `rm`, or set a lifecycle rule, and left no entry. | No reserved key was logged. | The record that writes or deletes a bucket's settings makes an entry. Only uploads and parts are spared. |
| A deletion in a bucket outside the token's prefix left no entry. | The request failed on the bucket, before the key was judged. | Its keys are reported first. |
| Each overwrite in a domain with `--lock-for` was logged as a failed deletion, which the manual calls a sign of theft. | The endpoint tried to delete a version that it saw to be locked. | It does not try. |
| An administrator's `get --last-known` was logged without its key. | It finds the version by a listing. | Such a listing counts as a lookup. |
| `domain rm --dry-run` counted more versions than the removal. | It counted buckets' records. | It leaves them out. |

To log in the endpoint would have missed `rm` and the raw API. `rm` may still delete a bucket's record, since nothing
else clears one that is garbled.

**Test.** `the_log_has_each_change_to_a_bucket_and_each_refused_deletion`.
