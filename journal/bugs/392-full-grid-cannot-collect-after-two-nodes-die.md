# Repair took the room that compaction needs

Also shown as `repair-takes-the-reserve`.

**How it showed.** A full grid lost two nodes, and repair filled the other disks. Deleting backups then freed nothing.

**Cause.** Repair and compaction could use the same part of the reserve, and repair went first, even if it had to fail.

**Fix.** Each has a limit of its own (R13), and so has a rewrite that leaves a disk fuller, which is a repair or half of a
split in disguise. A disk learns from its sweeps when one child is the last to need a parent's file, so a split can always
go on. Disks report these limits, and a leader plans only what fits. If that leaves something out, the status names `room`.
The random runs found a sibling: the journal's overflow grew with the map until no rewrite fitted. It now stops where
repair does.

**Tests.** `r13_repair_leaves_compaction_its_room`, `r13_a_compaction_that_cannot_fit…` and `r13_a_full_grid_splits…` in
`tools/sim/tests/full.rs`, and the random runs' theme of full disks.

**Cost.** Repair stops with 1/12 of a file system free instead of 1/32 (at most 683 MiB instead of 256), and room for a
checkpoint, except for containers with no fragment to spare ([505](505-full-grid-leaves-no-fragment-to-spare.md)). The
peer protocol is at version 8.

**Attacked.** With the old limit, the small containers of the first test above still fit into what repair leaves. Those of
`r13_repair_leaves_room_to_compact_large_containers` do not. A compaction is again tried with 250,000 bytes free, as well
as with 150,000. The random runs accept a drain's refusal for room only once a fault has taken space.
