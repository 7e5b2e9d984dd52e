# 2264. A commit waited for the whole repair of a pointer block

**Found by** trials on real processes, in which 2 of 20 commits took over 40 s after three deaths ([1363](1363-a-commit-waited-for-the-whole-repair.md)).
[1621](1621-work-that-backups-wait-for.md) was thought to have cured it. A scenario that moves the deaths through a backup showed that it had not.

**Cause.** The look at a term's last batch goes before urgent repairs if that batch has a spread. One of pointer blocks without data has none, so its look waited
for every container that had no fragment to spare, and so did the commit. The first guess, a fill from before the term had opened that held the file's lock, was wrong.

**Fix.** An unconfirmed block without data puts the look first too. The trials on real processes were not repeated.

**Test.** `a_commit_waits_for_no_repair_whichever_of_its_batches_three_deaths_interrupt`.
