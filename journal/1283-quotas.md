# 1283. Quotas, and locks that could fill the grid

## The problem

One `append` token could fill a grid with versions that were locked for 400 days.

## Options

| Option | Verdict |
|---|---|
| Each supernode enforces its share | A writer chooses its blocks' homes, so small domains would be refused far below their quotas. |
| The coordinator broadcasts which domains are full | It is a second or two late, and in that time one client writes many times a small quota. Kept only for when no coordinator answers. |
| The coordinator leases bytes to gateways | Exact, but leases must be reclaimed from dead gateways, and survive a change of coordinator. |
| A gateway asks for its caller's usage twice a second at most, adds what it has let through, and asks for an exact figure before it refuses | Chosen. No estimate refuses anything, and one gateway overshoots by one write. |

A write is admitted while the domain is *under* its quota, and not only if it fits. Otherwise a domain would never count as
full, and there would be no verdict to remember. Blocks that the index has may always be written again, so healing passes.

## A token's room

`--room` was 64 MiB in each supernode, which stopped a bucket at about 100,000 objects there. It is 1 GiB for new tokens. The
gateway fills that in, since replaying an old log must give the old tokens' grants. Remembered refusals and hints keep the old
limit. A key took ten times the memory that it was charged, because its tree of versions had room for many whole roots; it
holds pointers now. The price is that a stolen token can take that much more of a leader's memory.

## Who counts as a tenant

The rule on long locks needs two domains. The first administrator's token is in `default`, so by tokens alone every grid with
one named domain would have two. A domain counts if it has a version, or a token that is neither an administrator's nor a watcher's.
