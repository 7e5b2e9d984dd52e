# 2165. The mirror emptied a series that no policy named

**Who found it.** Seed 100 of the mirror's random runs.

**How it showed.** The mirror lost its last copy of a series with a key for each night, though the source still had one.

**The cause.** `sync` knew series of several keys only from policies. With none, the target may have deleted one night's
copy, and the source the other night.

**The fix.** Backups whose keys are alike up to a date or a last number count as a series too. A wrong guess only keeps
a copy, and names it.

**The test.** `r23_a_mirror_keeps_the_last_copy_of_numbered_keys_that_no_policy_joins`.
