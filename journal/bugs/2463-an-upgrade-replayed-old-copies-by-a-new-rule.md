# 2463. An upgrade replayed old copies by a new rule

**Who found it.** An independent test of upgrades from 0.2.0.

**How it showed.** The clocks had once been five minutes fast, and a sync back had followed. The upgrade then dropped a
confirmed version, and brought deleted ones back.

**The cause.** A log holds requests, and each replay decides them again (R3).
[2159](2159-the-newest-copy-was-put-behind-older-versions.md) changed where a copy is placed, also for the records of
format 10. So another version was the newest, and later conditions and deletions had other outcomes.

**The fix.** Those records place a copy as 0.2.0 did. All other changes to a supernode's state since then were read for
the same mistake. The numbers of unfinished roots and of domains already keep their old rules. What counts against a
token's room is unchanged. Tombstones, jobs and the audit log differ, but decide no request.

**The test.** `r3_a_log_of_format_ten_gives_its_copies_the_places_that_they_had`.
