# 2163. The page looked well when the grid was not

**Who found it.** An independent test of the page in Chromium, as an operator would use it.

| How it showed | The cause | The fix |
|---|---|---|
| "Healthy" 75 s after its node froze, and for ever in a hidden tab | Only a failed request made it stale, and each click dropped one | It goes by the age of the last answer, and says that age |
| "Healthy" while the grid refused backups | Health speaks only of fragments | "Full" comes first |
| A stopped job showed another's versions | They were listed by the prefix before the date | Only those of its name and token |
| A tenant over its quota hid in "7 more" | The list went by size | Those near their quotas come first, and the rest opens |
| With four nodes down, it advised `node forget` | It assumed 8+4 data | It says that 9+3 data needs one of them |
| Work, capacity and a tenant's bar disagreed with other figures | Each was computed in the page's own way | They are those of `status` and of the quota |
| No message for a token of spaces; no job for a dated key | Neither was looked at | A message; a search by the job's name |

To keep polling in a hidden tab was rejected: browsers slow its timers to one a minute, so it would be stale anyway.

**The tests.** Those of `monitor/tests/port/browser.rs`, which now click and type through Chromium's debugging pipe. The
advice and the work left have none.
