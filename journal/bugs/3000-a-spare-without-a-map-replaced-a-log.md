# 3000. A spare from another grid replaced a supernode's log

**Found by** an independent test of drives. It also ends what [2552](2552-a-spare-that-came-first-kept-its-node-down.md) left open.

**How it showed.** One node of twelve was given a drive of another grid, with one flipped bit in its `map`. The grid became healthy. After some restarts
`ls` listed the other grid's backups, and the grid's own did not restore.

**Cause.** Only the saved map said which grid a disk was of, and a disk without one passed for new. Every grid numbers its terms and batches alike, so the
spare's log had the position at which the term began, and was kept. Once the spare led, that log was the supernode's.

**Fix.** One rule: a disk takes its grid from a map that names it, and is used in no other.

| Way in | Now |
|---|---|
| The spare's map has rotted, or is gone | An empty file, `grid/ID`, says the same. A name does not rot with the contents. |
| It has no such file either, as after an earlier release | If it has chains, it is mounted only once the node's or the coordinator's map names its id. |
| A node whose disks have lost their maps is given another grid's coordinator | The node keeps its grid apart from its map, and reports it with version 0. So `form` refuses it too. |
| A new disk was given a spare's map | It saves no map before one names it. |
| A disk gave up its unreadable journal on the word of another grid's map, which had no slot of it | Such a map is ignored. |
| A node with only another grid's disks was `ready`, and without tokens it served clients | Neither, once a coordinator that governs has told it so. |

| Other option | Why not |
|---|---|
| The grid in each position or manifest | A new format for all logs, and containers would still pass |
| The grid in `identity` | A disk may lose that and its map, and is taken back today |
| Set an unknown disk's chains aside, and use it | It would act on a disk that may be another grid's only copy |

**Tests.** `r8_a_spare_from_another_grid_is_refused_though_it_has_lost_its_map`, `r8_a_new_disk_does_not_join_the_grid_of_a_spare_beside_it`,
`a_node_with_another_grids_disk_does_not_advise_a_rebuild_of_a_sound_registry`. A first try to reproduce the loss failed: a spare that joins a running grid
mostly meets a later term than its log has. The grid must be stopped for the swap.

**Cost.** One empty file and one sync in a disk's life. Older programs ignore the file, so the format's number stays. A disk that has lost its map before it got the
file waits for a coordinator, and is refused if it has been given up or has lost its id too. The recovery tool still reads it.

**Its advice was dangerous.** An independent test of this fix brought back such a drive with the last copies of four lost nodes, and its node said only to empty it. Nothing on
that drive tells it from another grid's, so it is still refused. The message now says first how to vouch for it, by a copy of another disk's `grid`. With that, all blocks were mended.
