# 3102. Late copies shared a rank

**Who found it.** An independent test of `sync`. [2452](2452-wrong-clocks-changed-the-order-of-copies.md) left it open.

**How it showed.** After wrong clocks, a version that was copied late for the second time landed before its older neighbour.

**The cause.** A late copy takes its predecessor's rank if its own date is earlier. Between two of one rank there is no place
for a higher number.

**The fix.** Before a leader logs a copy for a key that has such ties, it logs `SpreadCopies`, which raises ranks until they
differ. To do that while placing the copy is less code, but would replay existing logs by a new rule
([2463](2463-an-upgrade-replayed-old-copies-by-a-new-rule.md)).

**The cost.** One more kind of record, and one more batch for such a copy.

**The test.** `r23_a_copy_finds_its_place_among_late_copies_whose_dates_contradict_their_order`.
