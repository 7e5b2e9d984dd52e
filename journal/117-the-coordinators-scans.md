# The coordinator's scans in a large grid

*2027-01-05*

## The problem

We set out to shrink five things that grow with the grid: `status`, listings, the map in the registry, a round's pulls,
and a new leader's read. [scale.md](../docs/scale.md#what-grows-with-the-grid) has what each costs. Apart from listings,
the worst was none of them. The example `map_cost` had timed only a healthy grid with empty disks. Given two ordinary
conditions, the coordinator's loop, for which every failover waits, took ten seconds for one step.

- **Full disks.** For each slot on a full disk, each step scanned all supernodes to see whether the grid was
  rebalancing, and then all disks for one with room.
- **A drained node.** For each stand-in that was needed and each disk of that node, it scanned all slots to see whether
  the node still held any.

We had also taken the cost of `status` to be its calls. It was the balancer's plan, and comparing the names of hosts.

## Options

1. *An incremental coordinator,* which looks only at what has changed. It is the real cure, but every decision would
   then depend on an index being right, where today it is a function of the map and the reports.
2. *Keep the scans, and make each linear and cheap.* Chosen, and the only one built.

`Layout` now works out once which nodes are drained, which disks have room, and whether the grid is rebalancing. Disks
are found through a hash table that iterates in a fixed order, so the simulator stays deterministic. The choice of a
disk checks the placement rules only for a candidate that could win. The example's plans have the same digests as
before.

## What it gained

CPU time, the median of three runs of `map_cost` on a busy machine. *Before* is a636250 with the new example.

| | 960 nodes of 12 disks, 16,384 supernodes: before | After | 240 of 4, 4,096: before | After |
|---|---|---|---|---|
| The scans of one step | 440 ms | 247 ms | 79 ms | 36 ms |
| The same with one disk in 100 full | 12.6 s | 311 ms | 353 ms | 39 ms |
| New terms for a dead node's supernodes | 425 ms | 122 ms | 39 ms | 16 ms |
| The same beside a drained node | 9.7 s | 120 ms | 233 ms | 20 ms |
| A plan | 605 ms | 180 ms | 20 ms | 12 ms |
| A status | 1.2 s | 409 ms | 92 ms | 44 ms |

The example calls the functions that a step calls, and not the loop itself, so a real step takes somewhat longer. No
failover was timed at this size.
