# 5786. `put` passed by a bucket's default retention

**Who found it.** A test of S3 on real processes.

**How it showed.** A bucket locked every new object for 30 days. `put` stored one there with no lock and no word, and a `write` token deleted it.
The manual was then made to say so ([5108](5108-a-domains-lock-broke-s3s-clients.md)), which protected nothing.

**Cause.** Only the endpoint read a bucket's record.

**Fix.** Any token may read the record of a bucket that its prefix meets. So `put` and `backup` look it up beside the backup, and commit with the
lock or hold. It works with nodes of 1870718e too.

| Option | Why not, or why |
|---|---|
| The gateway looks the record up at each commit | Every backup would wait for a second supernode, and fail with it |
| The default goes into the map, like a domain's lock | It needs a new level, lets tenants grow the map, and old buckets would need moving |
| Lock after the commit | A client's token cannot add a hold later, so governance mode would be missed |
| **The client asks beside the backup** | A writer that leaves the lock out harms only its own version, as one can through S3 |

It costs one lookup for each backup whose key begins with a valid bucket's name and a slash. All keys with one first part ask one supernode.
If that is silent, the commit waits up to a minute, or only briefly if some supernode is known to be down, and the backup is stored with a warning.

**Test.** `put_and_backup_get_the_default_retention_of_their_bucket` in `crates/gridvault/tests/grid/s3/locked.rs`.
