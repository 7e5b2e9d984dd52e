# 2464. An old lock went back only from a log

**Who found it.** An independent test of upgrades from 0.2.0.

**How it showed.** 0.2.0 had extended the lock of a copy. After the upgrade, a sync back returned that lock only if no
checkpoint had come in between.

**The cause.** The replay of format 10 set `was_locked_later`, of which its checkpoints know nothing. So two peers could
even disagree.

**The fix.** Neither sets it. Such a lock stays at the second site, as it did under 0.2.0, and the changelog says so. A
checkpoint of 0.2.0 cannot tell it from a lock that the domain gives to every version. To return all would lock
originals for good that nobody has locked ([2164](2164-a-sync-back-locked-originals-that-nobody-had-locked.md)).

**The test.** `r3_a_log_of_format_ten_says_no_more_of_a_lock_than_its_checkpoint_does`.
