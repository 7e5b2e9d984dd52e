# 583. A previous owner was superseded after a fill that stopped short

**How it showed.** A supernode had lost blocks, and one of its nodes was being drained. The node first missed the surveys,
and then the requests for its fragments. It was called drained while it alone had its slot's fragments of two lost blocks.

**Cause.** The leader noted that a fill had asked the previous owner, but not how far that fill went. The first fill, planned
without the previous owner's inventory, stopped before those blocks.

**Fix.** The note has the offset at which the fill stopped, and counts only if the previous owner's file ends there or before.

**Test.** `r20_a_fill_that_stopped_short_…`, in `tools/sim/tests/terms/lost_blocks.rs`.

**Cost.** None known; speed not measured.
