# 2410. The limits of the guards, one by one

The manual admitted these limits. Each was judged again. What has no cure is stated in `docs/security.md`, and the ways out were
tried on a local grid.

| Limit | Verdict | The way out, as tried |
|---|---|---|
| Compressed lengths confirm a known file | No cure: a grid sees what it stores, and padding that hid the lengths would cost what compression saves | With `secret create --no-compression`, text and noise of 3.4 MB each sent 3.47 MB. Without it, 0.47 and 3.47. |
| An older sealed version passes as the newest | No cure: a client that has lost all but its secret cannot know of a later one | `get` printed the sealed time |
| A forgotten secret stores plain text | Fixed ([2051](2051-a-forgotten-secret-stores-plain-text.md)) | `put` exited 77 |
| Wrong clocks end locks early | Fixed ([2302](../2302-five-places-believed-the-wall-clocks.md), [2406](2406-clocks-that-were-mended-before-a-restart.md)), except for five clocks that run fast or start under an hour ahead. Nothing else tells the time. | Locking again and `--accept-misdated` is a test. Several time sources were not tried. |
| Deleted bytes stay on the disks | No bug: erasing them at once would copy a container for each deletion | An overwritten marker was in two files, and in none after `gc --erase`. That run made no deltas. |
| Nine peers that are cut off let a revoked token read | No cure while restores need no coordinator | None is named |
| A token's flood pushes its own audit entries out | No cure in a bounded log, short of refusing deletions. The log says how many it dropped. | `log --json` exported it |
| An administrator's read is not logged while nothing takes writes | No cure, short of refusing restores in an outage | None is named |
| A tenant without a quota fills the grid, or floods a gateway | No bug: the grid cannot know a tenant's share unless it is told | Quotas have their own tests |
| A stolen node's credentials stay valid | No cure by revoking: the node has the key that signs tokens | With a new authority the backup restored, and an old configuration no longer connected. **The old tokens' names were still taken,** so the manual now says to revoke them. |
| A wildcard name for a plain S3 endpoint without `--dns-name` | No cure: a put of `logs/c` to the missing bucket `typo` is, byte for byte, a put of `c` to `logs` at an endpoint named `typo.s3.example.test`, and that must work | It overwrote `logs/c`, which `put` had written. With `--dns-name` it got `NoSuchBucket`. |

**The S3 library's own checks** were read against the manual: paths, headers and signatures. Three were not in it: the rules for
buckets' names, keys of 1,024 bytes, and 15 minutes of skew. So S3 could not read `db/x`, although it "reads what `put` wrote".
They are AWS's own limits, and are now among the endpoint's.
