# 3050. An erasure passed over the container of a lost list

**Who found it.** An independent test on real processes.

**How it showed.** Rot in four disks cost a sealed version one list of its leaves. Another backup in that container was
removed. `gc --erase` said that it had erased all, and `grep` still found that backup's text on a disk.

**The cause.** A container with a lost block is never rewritten (R20). `gc --erase` learnt of such containers from
`lost_blocks`, which leaves out lists, since no restore needs one ([1200](../1200-the-packed-leaf-in-the-grid.md)).

| Option | Why, or why not |
|---|---|
| Give the list up, and delete its container | Read errors may pass, and only the tenant can make a sealed list again. The index also has no way to say that a block lies nowhere. |
| Count lists in `lost_blocks` | The grid would be `unavailable` with no version to blame. |
| **Count them apart, and fail** | Chosen. It is what the manual says of any block that cannot be read. |

**The fix.** Leaders report `lost_lists`, and `gc --erase` exits 1 while there are any. `verify` calls their versions
whole, so the command names those itself: it reads the pointer blocks and lists of each version that is sealed or has
deltas, which takes no secret. Once they are healed or removed, the next erasure succeeds.

**Cost.** An erasure also fails if the list's container has no deleted data. The reports between nodes have a new field.

**The test.** `an_erasure_that_a_lost_list_holds_up_fails_and_names_the_version_to_heal`.
