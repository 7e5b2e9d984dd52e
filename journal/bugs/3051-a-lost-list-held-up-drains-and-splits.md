# 3051. A lost list held up drains and splits

**Who found it.** Independent tests on real processes.

**How it showed.** After rot had cost a list of leaves, the grid was healthy, and no drain or split of that supernode ended.

**The cause.** A lost list was a loss to some rules and none to others.

| What never ended | Why | The fix |
|---|---|---|
| A drain | The coordinator saw no loss, and dropped the previous owner. The leader saw one, and asked for it back, again and again. | Releases count no list as a loss either. The disk keeps its file of the list's container, as of any damaged block, and is consulted once for each mount. |
| A split | The list's container is not rewritten, and yet its other blocks counted as still to be rewritten. | `inherited_bytes` leaves out the containers that stay. |
| A split, with 16 such containers | A child gets at most 16 containers ahead of its sibling, and counted those that the sibling keeps for good. Only a suspected loss lifted that limit. | A leader's release names its damaged containers, and the disk tells the sibling, which does not count those. |

The third was found by reading, and then reproduced.

**What a drained disk now deletes.** Its files of the other containers, on the same proof as in a healthy grid: the owner
has verified copies, and nine holders have just answered. The one thing that those files could add is an older coding of
the list, which only the recovery tool could read, and that needs no list.

| Option | Why not |
|---|---|
| Treat a list as a loss in the coordinator too | Every previous owner would keep all its files, for as long as that version lives. |
| Rewrite the list's neighbours | The old container stays, so that takes room and frees none. |
| Suspect a loss while a list is lost | All backups would go without hits on pointer blocks, perhaps for years. |

**Cost.** A release has a list of containers, which is empty in a healthy grid, and an inventory has a byte more for each file.

**The tests.** The drain and the two splits in `tools/sim/tests/terms/lost_lists.rs`. Two of them end by letting the read
errors pass, and find the list whole again.
