# 476. A read error that passed cost the fragments behind a gap

A hole in [375](375-one-bad-block-stops-repair.md), found by attacking it.

**How it showed.** A block had nine fragments: one on a node that was away, and one behind a gap. The disk with the gap
failed one read for lack of memory. A repair then replaced its file by a shorter one, and the block was lost for good.

**Cause.** If under nine files have the end of a container, a fill stops at the ninth longest, or at the end of the
owner's own file if that is further. But an inventory gives a file's length only up to its gap. A fill keeps the rest of a
file that it can read. One that it cannot read it replaces, if it has got all that it was asked for.

**Fix.** A file that has a gap and cannot be read is not replaced by a shorter one (R11).

**Test.** `r11_a_read_error_that_passes_…`, in `tools/sim/tests/terms/lost_blocks.rs`.

**Cost.** If such a file stays unreadable, it stays short of its fragments until a fill reaches its end. Bad sectors do not
count as unreadable.
