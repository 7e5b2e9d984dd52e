# 2103. A verdict was old when its deletion landed

**Found by** a review ([1284](../1284-retention-in-the-grid.md)), and then by an independent test of deletion by policy, on real processes.

**How it showed.** `rm` of a spoilt newest backup returned, and a policy or `expire` then deleted all the older ones. A policy
also deleted copies that a sync had brought after the series was read, since its `Through` grew to cover them.

**Cause.** Each deleter judged a listing, and sent plain deletions. The leader did not know their reason.

**Fix.** R24. A `Displacement` names the versions that go and their successors, by number and id. The key's leader checks the
successors of its own key as it deletes. For those of other keys, the gateway takes a ticket and then looks them up. Whoever
removes a version afterwards voids the tickets. The successors are the versions that took a place in any reading of the series,
so `--keep-within` over 10,000 keys names one or two. `expire` judges again after a conflict. The grid's retention takes its
ticket before it last looks at the policy, and `domain set` voids it, so a policy that has been changed deletes nothing more.

| Option | Why it lost |
|---|---|
| `only_if` the newest version is still the same | `--keep-last 3` rests on three versions, and each new backup would fail the deletion |
| The client looks the successors up | A slow link or a paused client makes the window as long as before |
| Void tickets after every deletion | A call to every leader, for each of S3's thousands of deletions a second |
| Use S3's tickets | A batch of `rm` would fail overwrites in the same domain. Displacements have a ticket of their own. |
| The successor's leader remembers who relies on it | It forgets at a failover, which is just when requests are late |

**What is left.** Only the newest 1,000 successors are named. Outside the grid's `--together` policies, tickets are voided only by
today's `rm`. So a deletion through S3, `--replace` or 0.2.0 can slip between the lookups of an `expire --together` and its
deletion, which are one hop apart. Voiding waits 3 s at most, so that `rm` works in an outage.

**Tests.** `tools/sim/tests/tokens/displacing.rs`, `expire_judges_again_if_the_version_that_it_was_to_keep_is_removed`, and the
other tests whose names begin with `r24_`.

**Cost.** `rm` and `domain set` call every leader once, as a listing does. A key's expired versions now go in one request.
A deletion in a joint series looks up
each successor: `expire --together` that kept about 1,000 keys took 8.4 s for 304 deletions, and that of 0.2.0 0.36 s for 280.

**A fault of the first version.** An independent test ran `rm` on other keys in a loop. Each voided the tickets, one conflict ended a
pass, and `gc` ended with the policy half applied. A deletion now tries up to 32 tickets.
