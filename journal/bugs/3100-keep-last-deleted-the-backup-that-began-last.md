# 3100. `--keep-last` deleted the backup that began last

**Found by** an independent test of the cure of [2407](2407-a-slow-replace-deleted-a-later-backup.md), and again by one of
retention, on real processes.

**How it showed.** Monday's slow backup ended after Tuesday's. `--replace` spared Tuesday's, and `--keep-last 1` deleted it.

**Cause.** Only the rules of periods were applied a second time in the order of the starts
([2106](2106-dates-were-rewritten.md)).

**Fix.** The whole policy is also applied to the series in the order in which its backups began, for one key or several. No
backup passes one that began after it had ended, since that shows a wrong clock.

| Option | Why it lost |
|---|---|
| Count in all three readings of wrong starts | A version that was dated ahead would stay until that date, though its key's order is certain |
| An overlapping backup displaces none | A hundred keys that are written side by side would all stay |
| Put the slow version behind the other, so that `get` gives Tuesday's | A confirmed `put` would not be its key's newest version. A stream's data may also be as new as its end. |

**Test.** `a_backup_that_was_overtaken_is_not_the_only_last_one`.

**Cost.** Where backups overtake each other, `--keep-last N` keeps up to 2N. One more sort of each series.
