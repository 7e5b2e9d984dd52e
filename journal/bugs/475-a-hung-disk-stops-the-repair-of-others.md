# 475. A disk that hung stopped the repair of the others

A regression from [377](377-rewrites-crowd-each-other-out.md), found by attacking it.

**How it showed.** Two of 12 nodes had new disks, and one of those hung. The other got three containers, and no more.

**Cause.** An owner answered each repeated request with "still at work", without touching its disk. The leader waited for
ever, and began no more fills of that urgency. Nothing was being written, so nothing ended the term.

**Fix.** An owner says that it is at work only if some fill on that disk is waiting for the budget, or has taken a step
in the last minute. Otherwise the leader gives up after its 90 s. If all turns are taken by fills that stand still, new
ones are refused at once, so they neither pile up nor take a time-out each.

**Test.** `r13_a_disk_that_hangs_in_a_repair_…`, in `tools/sim/tests/terms/lost_blocks.rs`.

**Cost.** A fill whose disk takes over two and a half minutes for one read or write counts as failed, and is asked for
again. It goes on meanwhile. Speed: not measured.

**Left.** A disk that hangs while it seals a checkpoint is still waited for until the term ends, and holds up the repair
of containers that have 11 fragments. This was read from the code, and not reproduced.
