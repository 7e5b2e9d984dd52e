# 3307. A test of splits forbade too much

**How it showed.** `the_children_of_a_split_copy_no_checkpoint` failed after other fixes had changed the order of messages. It passed with eight other seeds.

**Cause.** It forbade every request for a run until the grid had settled. In this run a child's leader was changed 29 ms after the child's own checkpoint, and eight peers
then asked the new leader for a run of that checkpoint. That is right, and has nothing to do with the split.

**Fix.** The test still holds back every such request, with the same seed, workload and timing. It now fails if the run that is asked for was written by any supernode
but one of the last children.
