# 378. One lost block stopped drains and growth

**How it showed.** With one block of 1,609 lost, its supernode never split, and `node drain` waited without end.

**Cause.** The balancer began nothing in a supernode with lost blocks, and no drain counted as done while the grid was
`unavailable`. A child that kept an inherited container for a lost block counted as splitting, and so could not move.

**Fix.** Such a supernode splits, and moves off draining nodes, once every container in reach has its 12 fragments and no
holder that is up is cut off from the leader. The new owner copies what the old has of the lost blocks too, also from
containers that are out of reach. R20 is unchanged: the old disk stays in the map, and keeps its files. But the leader
reports it as *superseded* once the owner has a verified copy of all that it has, and then the node counts as drained.
Whether the gateway's map is current is judged by each supernode that is `unavailable` being writable.

The random runs' new theme of lasting losses found one more cause (seed 673). An owner waited only 2 s for a previous
owner, and then decoded instead, which a lost block does not allow. It now asks again for what it cannot decode, and waits.
That disk was slow because it proved one bad sector anew for each fragment in it, which it now does once for each read.
In seed 845 the looks at the lost blocks, every 20 s, kept such a disk on probation, so that moves to it stayed planned.
Looks that hear every holder and change nothing now come ever more rarely, down to one in 160 s.

**What stayed,** until [543](543-lost-blocks-stop-rebalancing.md). A supernode with lost blocks is not moved just to even out the load. That would free no space, since the
old disk keeps its files, and each such disk is one less that could stand in (R12). It splits, so only the children that
have the lost blocks stay put. `node forget` still demands `--accept-data-loss` while blocks are lost.

**Tests.** `r20_a_drain_…`, `r20_a_node_is_not_drained_…` and `a_supernode_that_has_lost_a_block_splits_…`, in
`tools/sim/tests/terms/lost_blocks.rs`.

**Cost.** Surveys have a new field (peer protocol 8). Speed: not measured.

**Attacked.** See [477](477-a-drain-and-a-lost-last-batch.md). The 47 seeds of 30000 to 30999 that have the theme of lasting losses passed.
