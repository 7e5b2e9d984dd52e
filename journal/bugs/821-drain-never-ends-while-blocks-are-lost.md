# 821. A drain never ended once superseded owners had barred every spare node

**How it showed.** A tester, on real processes, added eight nodes to a grid that had lost blocks, and then drained an old
node. The drain was accepted and never ended, until one more node was added. A review of the code found a sibling: a disk
that hung got no stand-in, and stopped all writes. A dead node was rebuilt as it should be.

**Cause.** While blocks are lost, each move leaves a superseded owner in the map (R20), and R12 barred its node from every
other slot of that supernode. Since [543](543-lost-blocks-stop-rebalancing.md), rebalancing goes on, and could so bar all nodes.

**Fix.** If no other node can, a superseded owner takes the slot of a draining node or of a slow or full disk, and it gets back a slot
of which it is the absent owner. R12 is there so that no node has the only copies of two fragments, and a superseded owner's have
all been copied. Moves that only level the load still avoid it.

**Tests.** `r12_a_drain_takes_a_superseded_owner…` and `r12_a_superseded_owner_stands_in…`, in
`tools/sim/tests/terms/lost_blocks.rs`. `r12_a_dead_node_is_rebuilt…` passed before, too. The ordinary random runs keep too many
spare nodes to get here. The theme `bad-pages` finds the bug in 9 of its first 12 seeds.

**Cost.** Such a node has two slots' files until the loss is healed or collected. As a peer it gets the current log in place
of its old one (R20).
