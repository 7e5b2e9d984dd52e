# A full grid left containers with no fragment to spare

**How it showed.** A full grid of 15 nodes lost three. Repair stopped with some blocks at 9 fragments and many at 12, so
a fourth loss, however much later, lost backups. Before [392](392-full-grid-cannot-collect-after-two-nodes-die.md), the same
grids mostly reached 11.

**Cause.** That fix made every repair stop at the same limit. Each leader repairs its most urgent containers first, but
the less urgent ones of other leaders took the room.

**Fix.** A container with no fragment to spare may be repaired until 1/16 of the file system is free, which still leaves
compaction its room (R13). Of 32 simulated grids, 2 instead of 18 kept such a container, and all could still free space.

**Test.** `r13_other_repairs_leave_room…` in `tools/sim/tests/full.rs`.

**Cost.** Such repairs share their room with rewrites that leave a disk fuller, and keep none for a checkpoint. A full grid
still repairs less than it did before 392, and says `room` until backups are deleted or nodes are added.
