# 379. Lost blocks stopped a split

**How it showed.** One child of a split lost a block in each of 28 inherited containers. The other had lost nothing, but
stopped after 16 containers and stayed `splitting` for good.

**Cause.** No child may get over 16 containers ahead of its sibling, and a container that the sibling keeps for a lost
block looks like one that it has yet to rewrite.

**Fix.** While the map suspects a loss, the limit holds only if one of the child's disks is full.

**Test.** `the_child_that_has_lost_nothing_finishes_its_split`, in `tools/sim/tests/terms/lost_blocks.rs`.

**Cost.** While a loss is suspected anywhere, a split can take more room for a while: at worst one child's share. On a
full disk the child still waited, until [543](543-lost-blocks-stop-rebalancing.md).
