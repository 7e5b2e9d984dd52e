# 2154. The mirror lifted the second site's own hold

**Who found it.** Independent tests of deletion and of the operator's tools.

**How it showed.** `sync --deletions` took a legal hold off a copy whose original had never had one, and later deleted
the copy. And a lock that was set on a copy during a failover did not come back, though the sync back exited 0.

**The cause.** Any shorter hold at the source counted as a release. Originals were never updated.

**The fix.** A root knows whether its hold was set in its own grid, and the leader refuses a copied amendment that would
shorten such a hold. Only the original's grid shortens the others. To lift none at all was rejected: a mirror would keep
every object that was ever held.

A sync back extends the original's lock, or fails for want of the right. It leaves out a lock that the second domain
gives to every version: otherwise each sync back with a `copy` token would fail on all of them.

**The tests.** `r23_a_mirror_lifts_only_the_holds_that_it_has_copied` and
`a_sync_back_returns_a_lock_unless_the_second_grid_gives_it_to_every_version`.
