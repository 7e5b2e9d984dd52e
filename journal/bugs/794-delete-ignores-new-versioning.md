# 794. A deletion ignored versioning that was enabled meanwhile (partly open)

**How it showed.** A tester, on real processes, enabled versioning during a `DeleteObjects` of 1,000 keys. The last object
was seen after that had been acknowledged, and was then freed, where it should have got a delete marker.

**Cause.** The settings were read once for the batch. Each deletion read them again, unless its object was the only
version of its key, which is the usual case.

**Fix.** Each deletion reads them after it has found its object, and leaves a marker if versioning is on by then. It used
to answer 409 in that case.

**Still open.** A deletion or an overwrite that has passed that check can be delayed, and still frees its object. It never
frees one that was written with versioning: it names versions that it saw before the check. The settings and the object
are in two supernodes, and unlike in [790](790-delete-bucket-strips-versioning.md) the act cannot come before the look,
since it destroys. Enabling would have to amend every object of the bucket, or every deletion would have to be claimed in
the bucket's record first.

**An attempt that was undone.** The second way was built, after the pattern of an upload's completion. Each request that
frees a version first wrote its name under one reserved key of the bucket, read the settings again, and deleted that claim
when it was done. `PutBucketVersioning` wrote the settings, and then cancelled each claimed request. In one run each, on
debug builds of 12 nodes:

| | As it is | With claims |
|---|---|---|
| The reproduction: versions freed, of 936 | 1 | 0 |
| `DeleteObjects` of 500 keys | 0.55 s | 0.8 to 1.1 s |
| One deletion on a full grid | 0.01 s | 50 s |
| 200 puts by a token with `--room 256KiB`, after it has deleted 500 objects | All stored | 9 got 403 |

A claim is a write. But a full grid and a token beyond its quota refuse writes, and deleting is the way out of both. So a
deletion has to go on without a claim there, and the race stays. The wait could be cut short, and claims could be spread over the
supernodes, but they would still triple what each deletion takes from the quota. Refusing backups after a prune is worse than
this bug, which frees only what a client asked to have freed while the bucket had no versioning. AWS too says that writes
may go on without versioning for up to 15 minutes after it is first enabled.

Not tried: amending every object, which would take a large bucket's `PutBucketVersioning` past any client's timeout and
flood the audit log; and a deadline on root requests that enabling waits out, which needs a new condition in the protocol and
trusts the leaders' clocks.

Three more ways were thought through, and not built:

- **Undo it.** A deleted tree lasts two more rounds, so the deletion could look again afterwards, and write the object back under
  a marker. But readers would see it go and come back, it would lie on top of whatever was written meanwhile, and a deletion that had
  rightly come first would be undone too. An endpoint that dies in between leaves the bug as it is.
- **Hide, look, then free.** Hiding is a write, with the costs of a claim.
- **Let the request expire.** The one thing that stops all requests in flight, at every leader, is the end of their epoch (R14).
  Enabling would have to wait for that, which takes hours, or to force epochs, which takes an administrator and hurries every running backup.

**Tests.** `a_batch_of_deletions_heeds_versioning_that_is_enabled_meanwhile` in
`crates/gridvault/tests/grid/s3/overtaken.rs`. For what is open,
`tools/known-issues/client/s3-deletion-outlasts-the-start-of-versioning.sh`.

**Cost.** One more lookup for each object that is deleted from a bucket without versioning.
