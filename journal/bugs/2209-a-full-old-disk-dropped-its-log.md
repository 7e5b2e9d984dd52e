# 2209. An old disk without room dropped the log that locates its last copies

**Who found it.** It was left open by [1044](1044-drives-from-before-a-compaction.md), and found again by a reading of the journal.

**How it showed.** After more than three losses, a disk from before a compaction came back with no room for a copy of its old log. It joined all the
same, and so lost that log and its containers.

**Cause.** That was chosen, since the supernode may need the disk to serve at all.

**Fix.** The disk refuses to join until it has the room, and says why in its node's log. A node can be added, or space freed; a last copy cannot be made again.

**Test.** `r20_an_old_disk_without_room_for_its_old_log_joins_only_once_it_has_some`.

**Cost.** While blocks may be lost, a supernode that needs such a disk as its twelfth takes no writes.
