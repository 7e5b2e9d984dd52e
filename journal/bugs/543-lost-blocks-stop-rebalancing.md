# Lost blocks stopped rebalancing

What [378](378-one-lost-block-stops-drains-and-growth.md) and [379](379-lost-blocks-stop-a-split.md) left open.

**How it showed.** Twelve nodes joined a grid that had lost blocks, and got no slot, so all new backups went to the old
disks. And if one disk was full, the child of a split that had lost nothing stopped after 16 containers.

**Cause.** Both were meant to save room: a supernode with lost blocks frees none where it leaves, and neither does a child
whose sibling keeps the parent's files.

**Fix.** Such a supernode moves for any reason, on the terms on which it was already drained, though the slots of others go
first. A child does not wait for its sibling while a loss is suspected. It stops short of the room that rewrites which
free space may use, so the sibling can always follow.

Two siblings showed once slots moved. Superseded owners stay in the map, so their slots counted as behind: after three
moves or drains, a stalled disk was not replaced, and stopped all writes. And the grid counted as rebalancing for good, so
that full owners got no stand-ins. Superseded owners now count for neither.

**Tests.** `r20_supernodes_with_lost_blocks_move…` and `the_child_that_has_lost_nothing…on_a_full_disk`, in
`tools/sim/tests/terms/lost_blocks.rs`.

**Cost.** A slot that moves while blocks are lost takes its room twice until they are healed or collected, and its old node
stands in for that supernode only as a last resort (R12). Speed: not measured.

**What stays.** R20 is unchanged, so such a move frees no space. It only sends new backups elsewhere.

`known_issues::lost_blocks_keep_disks_full` shows that, and is expected to fail: a full grid of 12 nodes that has lost blocks
still refuses backups three minutes after 12 more have joined. Without the loss it takes them, and its old disks are half empty.
No fix has been tried. One would let a superseded owner delete the containers that have no damaged block. But the state does not say
where a lost block used to lie, so a wrong choice there deletes a last copy, whereas the cost of keeping all is only room.
