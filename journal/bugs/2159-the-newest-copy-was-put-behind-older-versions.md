# 2159. The newest copy was put behind older versions

**Who found it.** An independent test of `sync`, on real processes.

**How it showed.** After a rollback of the source, `get` at the second site gave a lost older backup instead of the
newest. So did `get` after a sync back, if the key had once got a version while the clocks were ahead.

**The cause.** Copies from one grid were ordered by their numbers, which a rollback reuses. And a copy went behind the
first version with a later date, and so behind all that followed that.

**The fix.** A copy goes behind another only if number and date both say so. A version from the future does not count if
an older one follows it.

**What is left.** If the source's clocks were set back between two versions, and the older is copied later, it passes
for the newer. A sync back has always gone by dates in that way. To carry the source's order would not place a version
that the source has lost.

The second case still shows on real processes, though its unit test passes. Most likely that is because the future is
measured from the copy's arrival, which stays as far ahead as the guarded time.

**The tests.** `r23_a_backup_that_follows_a_rollback_is_the_newest_copy_despite_its_number` and
`a_version_from_the_future_puts_no_copy_behind_those_that_followed_it`.
