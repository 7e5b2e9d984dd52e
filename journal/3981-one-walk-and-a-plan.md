# 3981. One tree walk, a restore that plans, and hedging as a function

**Problem.** The  trees in thirteen ways, each with its own batches and its own idea of a top that is a leaf. A restore
cut its batches before it knew their bases. If those were over six times a batch, it fetched the leaves one by one and link by link,
which took one directory from 23 CPU s a GB to 58. In the node, the rules for hedging lay between the calls that they timed.

## The walk

`get/walk.rs` goes depth first, in the stream's order, and asks its caller whether to skip, take or enter each part. One read takes the
unread pointer blocks among the next 4,096 parts, whichever their parents are. So scattered ranges cost a round trip for each level
and 64 blocks, and not one for each parent. Nine walks are now this one. Three stay, since they are no walks over a stream:

| Stays | Why |
|---|---|
| `verify_blocks` | It takes any graph of blocks, and the bases of deltas. |
| `sync/trees.rs` and `put/send/descent.rs` | They write on the way up, and the receipts decide where they go down. |

The cache of a backup's base (`put/base/cache.rs`) also keeps its own, since it goes on from the nodes that it holds.

## The plan

| Option | Why not |
|---|---|
| The gateway returns each delta with its chain | One wait for a disk in place of up to five. But a long restore hides those waits, the gateway would send a shared base with each call, and it would have to enforce the limits on hostile chains. |
| Ask the index for the deltas' children, and then read all at once | Each delta would be located twice, and the grid's cost is mostly for each block. |
| **Fetch the deltas of several batches, and then cut the batches by what those need** | Chosen |

A batch ends at its share of the window, or once its distinct whole blocks have four times that. A fetch that still finds itself
holding too much gives up the later half of its leaves, and its caller asks for those again. That is the only fallback, and no leaf
is fetched alone unless it is that large.

## Hedging

`gather/hedge.rs` takes events and a time, and returns what to do and whom to avoid. Its decisions are those of before, and a table
tests them.
