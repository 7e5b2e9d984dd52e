# 3101. A policy deleted a copy that a wrong date had hidden

**Who found it.** An independent test of `sync`. [2452](2452-wrong-clocks-changed-the-order-of-copies.md) left it open.

**How it showed.** Monday's version was dated ahead, and Tuesday's was right. Wednesday's came from a grid that had neither,
went behind both, and was the first that a policy deleted.

**The cause.** Retention took the order of a key's versions for certain, also where only dates had merged those of two grids.

**The fix.** Such a series is also judged as it would have been merged if each date that is after a later one of its own grid
had been ahead. That only keeps more.

**What is left.** `get` gives Tuesday's version. If Monday's date was right and Tuesday's behind, and the copy is Sunday's,
all stored dates and arrivals can be the very same. So no rule of placing is right in both cases.

**The test.** `a_copy_that_a_wrong_date_has_put_behind_older_versions_stays`.
