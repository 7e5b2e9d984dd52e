# 2156. Sync judged a part of a series

**Who found it.** Independent tests of deletion, and a check of recorded histories.

**How it showed.** Under `--keep-last 1` at the target, each run copied one more old version. A mirror kept only a
version that the source had deleted. A sync back left out the last whole version, in favour of a broken one.

**The cause.** `sync` imitated retention on the days that differ. It counted copies that were about to go, and took
every version for whole.

**The fix.** It lists the whole series of each missing version that has a policy, leaves out what it will delete or not
copy, and judges with the grid's `Inquiry`. To list only the newer days would mostly do, but the doubts look at older
versions too.

**The cost.** Two listings for each such series, or one full listing of both grids beyond 1,000 series.

**The tests.** `the_targets_policy_judges_all_days_and_no_copy_that_is_about_to_go` and
`a_sync_back_returns_the_version_before_one_that_has_lost_blocks_whatever_the_policy`.
