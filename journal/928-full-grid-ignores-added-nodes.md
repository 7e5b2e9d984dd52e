# 928. A full grid that had lost three nodes did not use those that were added (still open)

**How it showed.** A tester, on real processes, filled 14 nodes, replaced three that had died, and added six more when repair lacked room. In
2 of 3 runs the grid was still degraded 90 s later, and took no backup. No data was lost. `expire` and `gc` got it out at once.

**Cause,** from reading the code. The dead nodes' slots go to stand-ins that become full. A full owner is left to the balancer while more than three
are nearly full and any slot is moving. But the balancer leaves a supernode alone until it is whole, and a slot on a full disk moves for ever.

**An attempt that was undone.** A full owner was replaced regardless if its own slot was behind. The added nodes then got slots, three in each
supernode, but next to no data, and all of 5 runs stayed without writes. Without the change, 3 of 3 runs did not settle in time, but two of them took
a backup. So there is a further cause, which was not found. The same steps in the simulator ended healthy with each of 12 seeds.

**Test.** `tools/known-issues/operations/full-grid-ignores-added-nodes.py`, which is expected to fail, but did so in only one run of five.
