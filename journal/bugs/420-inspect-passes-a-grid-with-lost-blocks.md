# `inspect` passed a grid with lost blocks

*2027-01-05*

**How it showed.** Four fragments of 14 blocks had rotted, the grid knew, and the backup could not be restored. `inspect`
printed `unreadable_blocks: 0`, and exited with 0.

**Cause.** It never read the blocks that the log marks as damaged, and took them for whole.

**Fix.** It walks the live roots first, and counts the fragments of every block that they reach. Damaged garbage is still
left out, since an interrupted write leaves that in a sound grid.

**Test.** `inspecting::blocks_that_the_grid_knows_to_be_lost_are_unreadable`.

**Cost.** The set of reachable addresses stays in memory until the end.
