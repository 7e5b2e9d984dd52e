# Data placement and rebalancing across hosts and racks

*2027-01-04*

## The problem

The fullest node must end within 10% of the mean, after moving at most 1.25 times the least possible, on up to 1,000
nodes of different sizes, without giving a host or rack too much of one supernode. `status` has to know whether anything
is left to do, so the plan must be cheap and must be the same wherever it is computed.

## What we chose

The code is `crates/protocol/src/steering`. Only this design was built; the alternatives were weighed on paper.

- **Load is a disk's share of the address space over its capacity**, not its bytes. Bytes change while a slot is half
  copied and are unknown for a silent node, and either would make a plan change under its own execution. A slot that is
  away at a stand-in counts at its home, so a short outage plans nothing. Bytes only veto a move to a disk without room.
- **Greedy, from the heaviest disk to the lightest**, and only if the receiver stays lighter than the giver was. Every
  move lowers the sorted list of loads, so there are no cycles. Disks between 0.90 and 1.05 of the mean are left alone.
  A minimum-cost flow, as in Garage, would be exact, but would have to be solved again on every `status`.
- **Hosts and racks have quotas that follow their capacity.** Read literally, "as evenly as they allow" puts the first
  node of a new rack into every supernode. So a domain may hold its capacity's share of the 12 slots, rounded up. If the
  grid can survive the loss of any one domain by loading small ones up to twice their share, quotas are capped at 3.
- **Split first, then move.** A slot moves only when its supernode has no inherited containers left, since it would
  otherwise take its sibling's fragments along. Supernodes split only as far as the nodes need, not all together.

## Figures

At af41b23, with nodes that do at once what the map asks (`steering/tests/growth.rs`). *Moved* is relative to the new
nodes' exact share; it can be under 1 because a new node may stop at 0.90.

| Nodes | Supernodes | Fullest | Moved |
|---|---|---|---|
| 12 to 13 | 16 | 1.016 | 0.95 |
| 16 to 17 | 17 | 1.062 | 1.11 |
| 24 to 64 | 64 | 1.000 | 1.00 |
| 18 to 21, five disks each (fullest disk) | 40 | 1.094 | 0.99 |
| 240 to 241 | 256 | 1.020 | 0.94 |
| 240 to 280 | 280 | 1.048 | 0.96 |
| 860 to 1,000, three sizes, 50 racks | 1,024 | 1.030 | 0.98 |

Of 300 random grids (20 to 59 nodes of three sizes in 1 to 13 racks, adding 1 to 30), all ended within 1.09 of the mean.
**Seven moved more than 1.25 times the new nodes' share**, up to 2.7 times, when one node was added to 32 in 7 racks.
All seven had several racks. The likely cause is that growth lowered a rack's quota, so that slots moved for the spread.

On 1,000 nodes, on a busy machine: the map is 144 kB before compression, forming takes 1 s, a plan at rest 15 ms, a plan
for a sixth more nodes 165 ms, and all of `status` 45 ms. The first version took 50 ms at rest, because it examined
every slot for crowding; it now looks at whole supernodes first.

## How many slots a node

More slots give a dead node's repair more partners, and give four failures more places to meet. On 240 nodes in 12
racks, with 200,000 random sets of four nodes:

| `slots_per_node` | Supernodes | Partners of one node | Four failures meet in a supernode |
|---|---|---|---|
| 6 | 128 | 65 | 0.05% |
| **12** | 256 | 105 | 0.09% |
| 24 | 512 | 149 | 0.17% |
| 48 | 1,024 | 201 | 0.38% |

Twelve is about the fewest at which one slot is under 10% of a node. It is only a floor: a full grid has more, by size.
