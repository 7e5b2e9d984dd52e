# 3056. A full grid with one slot a node stayed full after it had grown

**Who found it.** An independent test on real processes.

**How it showed.** Twelve full nodes with `--slots-per-node 1` got four more. The one supernode split, and four slots
moved. Eight nodes stayed full, and the grid called itself settled and took no backup.

**The cause.** No move of half a disk could help any more. The last resort, a split of slots that are too wide, needs room
for a second copy of the slot, which a full disk never has.

**The fix.** Once nothing else is planned or under way, a full disk that is heavier than the mean has its widest supernode split.
A split frees its containers one by one, so the reserve is enough. As the last resort does, this ends at twice the
supernodes that the setting asks for. A grid with the default setting is not affected.

**The test.** `r13_new_nodes_make_a_full_grid_writable_though_each_node_has_one_slot`, with 4 and 6 more nodes.

## What stays

Fewer than four new nodes cannot take a quarter of every disk. `r13_so_do_two_new_nodes` is the expected failure.

The attempt was to go on splitting, up to the default's one supernode a node. In the simulator, on disks of 1 MiB, the logs
of 13 or 14 supernodes took much of the new room, and some disks stayed full. On real disks of 48 and of 200 MiB, with one
more node, a split of the third generation ran out of room and did not end. Why it did was not traced. A grid that is full
and at rest is the lesser harm, so that was dropped.

A later try raised the limit only from twice to four times the setting's supernodes, which makes eight. On simulated disks of 4 MiB, two or three more
nodes then made the grid writable and settled. On real disks of 96 MiB with two more nodes, it stopped at five supernodes, with two splits due and a lack of room.
Several file systems were 92 to 94% used, and a rewrite that frees nothing may not go beyond 93.75%. So I infer that a split's first rewrite no longer fitted on one of its owners.
That try was taken back too.

A split also needs room for one whole container beside the old one. Disks of 48 MiB with containers of 64 MiB lack that,
and the status then says that room is lacking.
