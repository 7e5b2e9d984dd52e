# 5721. A starved node's terms ended in turns

**Who found it.** The simulated night, with 20 nodes of twelve disks, 12% of their time stolen, and two that starve.

**How it showed.** Commits took up to 12.5 s. The verdicts came 4.3 s after the starving, and the last of 221 terms ended 9 s after that.

**The cause.** A slow disk still works, so its terms ended only as many at a time as the grid has nodes. That limit is for the disks' sake, and was counted in
nodes when each had one disk. And while more terms were opening than there are nodes, the detector took a second starved node for a general stall.

**The fix.** Both limits count disks. In the same simulated night all of a node's 154 terms end at once, and are open 1.1 s later.

**The test** is `the_terms_of_a_starved_node_with_many_disks_do_not_end_in_turns`.
