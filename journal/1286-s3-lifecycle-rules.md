# 1286. S3's lifecycle rules

## The problem

restic and its kin prune with plain deletes, and leave the hidden versions to a lifecycle rule. Those rules were refused, so a bucket with
Object Lock only grew.

## Options

| Question | Options | Chosen |
|---|---|---|
| Who applies them | The leaders, as for [a domain's policy](1284-retention-in-the-grid.md), which needs no listing; or the endpoints | The endpoints. A node would have to read buckets' records, write delete markers and settle uploads. The price is a listing of each such bucket, by each endpoint, every hour. |
| Where they lie | A key of their own; or the bucket's record | The record. A rule that outlived its bucket would empty the next one of that name. The price is a limit of 7 KiB. |

`sync` copies a bucket's record. A stolen `write` token could then have emptied the second grid too, so a copied record's rules do nothing.

Unlike a policy, which counts versions, these rules go by age alone. An object that was written while all clocks were a year behind would expire
as soon as they were mended. So every root's `arrived_ms` is the later of the wall clocks and the guarded time, and all ages count from that.
It replaces the special date that [1281](1281-guarded-time-across-restarts.md) gave an `append` token's versions.

Filters by tag are refused: a tag can change between the listing and the deletion.

**A loss, found the day that this landed.** A rule at a second site expired an object's copy while the first site had a newer version. That
one then arrived behind the rule's marker, was deleted as noncurrent, and was never copied again. A sync back also carried the marker to the
first site, where it hid the live object. Now `Expiration` spares an object that is a copy. I took that for the whole cure, and it was
not: after a failover, the first site's marker on its own original hid a version written at the second. So a rule's marker is also never
copied, and never counts as newer than a copy.
