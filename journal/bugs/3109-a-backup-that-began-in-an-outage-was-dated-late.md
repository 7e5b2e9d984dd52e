# 3109. A backup that began in an outage was dated late

**Found by** trying [3100](3100-keep-last-deleted-the-backup-that-began-last.md)'s cure against an outage, on real processes.

**How it showed.** Monday's dump began while the grid was down, and reached it after Tuesday's had ended. `--keep-last 1` deleted
Tuesday's.

**Cause.** A start was the time of the grid's first answer, or the backup's end if none came.

**Fix.** The client states, beside the signed time, for how long it had been running when it asked. The gateway takes that off,
up to an hour. The client leaves out the first second, and asks again after a slow answer, so a start is never dated too early.

| Option | Why it lost |
|---|---|
| Store such a backup as distrusted if its key has a later one | `overdue` would call a good backup failed, and other keys of a series would go unnoticed |
| Take the writer's word without a limit | A stolen token could fill all the months since a series has stopped |

**What is left.** A client that waits for over an hour, far beyond the default timeout, is dated late by the rest.

**Tests.** `keep_last_spares_a_backup_that_overtook_one_which_began_in_an_outage` and `when_a_backup_began_is_the_grid_s_word`.

**Cost.** A writer can date its start up to an hour before the time that it was told, as it could by asking an hour earlier. A
backup that ends after a second or more without a time waits for one.
