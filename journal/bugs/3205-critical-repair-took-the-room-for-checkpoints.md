# 3205. Critical repair took the room for checkpoints

**Found by** seed 1052 of the theme `full-disks`. Three nodes of a full grid died. Backups were deleted later, and their collection never ended.

**Cause.** Repair of a container with no fragment to spare left a sixteenth of the file system, and nothing for a checkpoint
([505](505-full-grid-leaves-no-fragment-to-spare.md)). So no log was trimmed, and the rounds' results filled four disks. Terms with those four could neither write nor end.
Large disks are not safe from that: the sixteenth is at most 512 MiB, and their metadata can be more.

**Fix.** Whatever leaves a disk fuller also leaves what a checkpoint of all its metadata needs, if that is more than the sixteenth.

To leave both lost: `r13_other_repairs_leave_room…` then kept a container at nine fragments with eight pairs of seeds of ten, where it had with one.

**Test.** `r13_critical_repair_leaves_room_for_a_checkpoint`, which is that seed. A plain scenario of three deaths in a full grid passed without the fix, with 18 seeds.

**Cost.** A full grid with much metadata may keep more containers at nine fragments, until backups are deleted or nodes are added.
