# A full grid had no room for its logs

**How it showed.** Seeds 1543 and 155 of the theme `full-disks`: 16 disks of about 400 KiB are filled, and some nodes
restart or die. After backups were deleted, garbage collection never finished, or checkpoints were tried for ever.

**Causes.**

- The overflow grows with the map and never shrinks. It took a quarter to a third of such a disk, and so all of its
  reserve. In seed 1543 it grew while a restarted disk had no slots, and so seemed roomy. Only tiny disks have this.
- A checkpoint that had no room on one peer stayed on the other eleven, and was written again three times a second. All
  supernodes did so at once, which doubled the checkpoints on each disk and took the room that compaction needed. This
  can happen on disks of any size. Seed 155 met it once critical repairs could use more of the reserve
  ([505](505-full-grid-leaves-no-fragment-to-spare.md)).

**Fix.** Each copy of the overflow takes at most 1/16 of the file system. A leader whose checkpoint some peer cannot write
has all peers delete it, and until its state changes, asks them for room before it tries again. Meanwhile the grid is not
settled, and the status names `room`.

**Tests.** `r13_the_overflow_leaves_the_reserve_alone…`, `r13_a_checkpoint_that_cannot_fit…` and the two seeds, in
`tools/sim/tests/full.rs`. The theme is among the random runs again.

**Cost.** Checkpoints have two more steps (peer protocol 8), which are sent only after a failure. On a file system of
under about 64 times the map, the overflow has less room for logs while others keep that full. Speed: not measured.
