# 5750. What the new placement costs the coordinator

**The question.** Placement was redesigned in [5000](5000-one-home-and-one-admission.md), and had not been timed at scale. The coordinator is one loop, so
whatever a step computes delays every failover.

The example `large_grid` now also forms the grid, freezes a node and adds a sixth more. Its nodes only answer. The figures are CPU time of single runs,
in the profile `ci` with its assertions, on a busy machine.

| Nodes × disks | 240 × 1 | 1,008 × 1 | 84 × 12 | 480 × 12 | 960 × 12 |
|---|--:|--:|--:|--:|--:|
| Supernodes | 256 | 1,024 | 1,024 | 8,192 | 16,384 |
| Cores while all write | 0.07 | 0.25 | 0.11 | 0.54 | 0.82 |
| Cores while a sixth more join | 0.16 | 0.42 | 0.24 | 0.83 | 1.17 |
| A health view, and a layout, ms | 0.4, 0.6 | 1.4, 1.8 | 1.5, 1.0 | 20, 15 | 27, 30 |
| New terms for a dead node's supernodes, ms | 2 | 4 | 14 | 103 | 238 |
| Admitting a sixth more nodes, ms | 2 | 18 | 2 | 243 | 1,400 |
| Their plan, off the loop, ms | 11 | 28 | 64 | 368 | 1,500 |
| Forming, off the loop, ms | 38 | 206 | 257 | 9,000 | 36,300 |

At full size the coordinator is no obstacle. Three things grow with the square of the grid.

- **Admission** searched all slots for the disks of each node that joined, and did so in the loop. It now searches once for all that have come in a step.
- **Forming** ranks every disk for every slot. It happens once, before there is anything to delay, and a grid forms with 16,384 supernodes only if
  `--slots-per-node` asks for that. Ranking only the lightest disks would halve the work and no more, since they are half of all. It stays.
- **A plan for growth** passes over the lighter disks for each move. It runs beside the loop, and stays.

At 960 × 12, a dead node's stand-ins took 15 s, and 1.8 s at half that size. The one thread that imitates all nodes shared its core, and the map kept changing
afterwards. So I take that for false verdicts, which I have not shown.
