# 5791. A screenshot hung the browser in the page's tests

**Who found it.** The page's tests, on a machine with a load average of 30 to 65. It had been seen once before.

**How it showed.** Chromium ran until its five minutes were over, with no connection open and no picture written.

**Cause.** Its `--screenshot`, going by a comparison: one test hung in 5 of 120 runs with that option, and in none of 100 without. Why Chromium
waits was not traced.

**Fix.** The tests take no pictures. Nothing read them.

**Test.** None of its own. The comparison ran `the_grid_view_gives_lower_bounds…` six at a time, and called 40 s a hang.
