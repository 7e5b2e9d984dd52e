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
