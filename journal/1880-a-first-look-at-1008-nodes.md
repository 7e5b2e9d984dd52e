# 1880. A first look at 1,008 nodes

**The question.** This version has never run on 1,000 nodes, and 32 cores cannot load that many. What breaks or grows at that size: formation, sockets,
memory, the coordinator, or roll calls?

**The smallest cluster that answers it.** 168 machines of two cores run six nodes each, as 42 grids of 24 and as one of 1,008. So both sizes share machines
in the same way. `scripts/bench/curve` has learnt `--nodes-per-store` for that.

**The second question,** after the cures: with 50,000 clients whose starts are spread, so that the machines have room, where does the delay of a kill, a freeze
and growth go?

**The third question:** those machines were still 81% busy. What do the same faults cost 216 nodes that have room, and what do paced handovers gain?
84 machines of two cores answer that.
