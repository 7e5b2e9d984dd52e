# 5401. What a sync back returns

## The problem

A sync back has two jobs. It brings home what the standby took, after every failover, and it undoes deletions, after a break-in.
It did both each time. With `--replace` and a quota, 11 replaced dumps of 6 MiB came back first, and used up 30 MiB.

## Options

| Option | Why not |
|---|---|
| Return deleted versions last, and no delete markers | The quota still fills, and every expiry is still undone |
| A flag of its own | After a break-in the first site has also lost its copies of the standby's versions, so one would need two flags |
| **`--again`, which already copies what the target has deleted** | Chosen |

A tombstone tells a deleted version from a lost one. Each supernode keeps some 150,000, so a deletion that is older than
those passes for a loss, and is undone as before.

## The cost

A domain in which versions are left out is never marked as in step, so that every sync back counts them and names the flag.
`--follow` returns nothing of the target's own, counts nothing, and skips as before.

The library keeps the two choices apart, as `again` and `returns_deleted`, so that the random runs of retention still meet
versions that return over their tombstones beside copies that stay deleted.
