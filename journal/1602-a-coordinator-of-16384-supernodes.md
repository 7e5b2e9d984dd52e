# 1602. A coordinator of 16,384 supernodes

**Problem.** [117](117-the-coordinators-scans.md) timed an imitation of the coordinator's step. The example `large_grid` runs the real one, on the real
clock, among 960 imitated nodes of twelve disks. It took **9.2 s** from a node's death until the map had its stand-ins, on a busy machine.

| What the profile showed | Share | Cure |
|---|--:|---|
| Each heartbeat walked all 11,520 disks to find its node's slow ones. No timing of a step could have shown that. | 17% | A range of the table |
| Each step drafted a successor for every supernode, to find that nothing would change | 10% | Twelve lookups say whether its peers are sound |
| The same deltas were encoded for each node | 8% | They are encoded once |
| A plan for rebalancing every 0.3 s | 8% | Plans are 0.25 ms apart for each supernode |
| A roll call tested each supernode twice, in ordered maps | 7% | Once, in hash tables |
| Two or three layouts in each step | 4% | One is made when it is needed |
| A step every 0.1 s, since some report always has news | | Steps that no event asks for are 20 µs apart for each supernode |

On the same busy machine the failover took 3.2 s with all but the first cure, and 2.5 s with all. The idle coordinator went from 0.50 to 0.23 of a core by the first.
The others were not measured apart. The first run's leaders were also unevenly spread, so that it rebalanced meanwhile, and 9.2 s overstates the gain.

At 195da1ea, in one run on a contended host, the failover took 1.55 s. A night in which every supernode writes all the time took 0.93 of a core.

**Not built.**

| Option | Why not |
|---|---|
| Heartbeats that leave out unchanged surveys | Reading and comparing reports was under a tenth of the time. Answers may come out of order, so both ends would need state. |
| Steps that look only at changed supernodes | Each of some twenty scans would need its own record of what it depends on, and a slip would be a failover that never comes. |
| Deltas in the registry | The whole map takes 50 ms to encode, and one compare-and-swap is what makes R8 simple. |
