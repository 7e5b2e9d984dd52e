# 2152. The mirror deleted what the source had only lost

**Who found it.** Independent tests of deletion and of the operator's tools.

**How it showed.** The first site was put back from a snapshot. The next `sync --deletions` deleted the only copies of
the backups since, and exited 0.

**The cause.** Every absence counted as a deletion, except after an abandonment.

**The fix.** A copy goes only on its original's tombstone. One that the source merely lacks is named with the command
that removes it, and the run exits 1. The exception for abandonments, with its day of slack, is gone. To spare only
numbers that the key has not reached was rejected: a rolled-back key reaches them again.

A rollback also brings back versions that the mirror has deleted, and their copies' tombstones would have kept those out
for good. So a deletion that follows the source's is remembered among the deleted originals. That bars only copies from
third grids, which would otherwise be copied and deleted in turn.

A test of domains showed that a sync back returned a version only once, since its second deletion was that of a copy. It
is now remembered as an original too.

**The cost.** A mirror that falls 150,000 deletions of one supernode behind needs its leftovers removed by hand.

**The tests.** `r23_after_a_rollback_a_mirror_keeps_what_the_source_has_lost_and_copies_what_it_has_regained`, and the
random runs of `r23_a_mirror_loses_only_what_its_source_has_deleted`.
