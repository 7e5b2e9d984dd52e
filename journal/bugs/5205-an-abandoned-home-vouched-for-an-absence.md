# 5205. An abandoned home vouched for an absence

**Found by** tests of the operator's tools on real processes, with one or two supernodes abandoned.

**How it showed.** 12 of 48 tokens that had sealed stored plain text. With one abandonment and a node that had been paused, up to 10 of 40
did. Backups without their mount exited 0, and some displaced the whole version.

**The causes.** An empty home counted towards a reader's two. And a step whose key was gone was taken for a deletion.

**The fix.** A reader counts no abandoned home, and so needs both others, or all three. A sealed backup sets its marks again there, and each
leader sends what its roots tell to the marks and trails that have lost two homes. A key that an abandonment may have taken leaves the next
backup unchecked. Retention no longer depends on any of that ([5206](../5206-guards-that-need-no-memory.md)).

**Tests.** `r22_no_guard_takes_what_an_abandoned_home_has_forgotten_for_never` in `terms/abandoning.rs`, and
`a_mount_is_not_forgotten_with_the_key_that_an_abandonment_has_lost` in `grid/volumes.rs`.
