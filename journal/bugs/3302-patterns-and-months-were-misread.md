# 3302. The order of patterns, and months, were misread

**Who found it.** An independent test of the clients, on real processes.

- **Lists of patterns always came before typed ones.** So `--exclude cache/ --exclude-from keep` left out what `keep` excepted. They now count in the
  order given. Test: `patterns_and_lists_of_them_count_in_the_order_given`.
- **`--at "1 month ago"` went back 30.44 days,** and so could pick the next night's version, also for `rm`. Months, years and days now go by the
  calendar. Test: `months_years_and_days_go_back_by_the_calendar`.

A lock's month stays 30.44 days, which security.md now states. Rounding it up would have `--lock-for 1year` refused by every stored token
whose `--longest-lock` is `1year`.
