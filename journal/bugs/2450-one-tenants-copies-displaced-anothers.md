# 2450. One tenant's copies displaced another's

**Who found it.** An independent test of `sync`, on real processes.

**How it showed.** One domain held the copies of two, which each had a key `db`. Retention deleted the first tenant's
only copy in favour of the second's. Its tombstone kept it out, and every later sync exited 0.

**The cause.** A series was all versions of a key. The manual asks for keys that differ, but nothing checked that.

**The fix.** If a series has copies with several salts, the judge also hears it with only the copies of each salt, and
keeps what any hearing keeps. Nor does a mirror count another domain's copy as a successor. To have `sync` refuse the
second tenant's key was rejected: that tenant would have no copy at all, nor would a grid that replaces a lost one, and
domains that are mixed already would stay at risk.

**The cost.** A salt may change within one tenant's key, as when its first grid is replaced. The last copies with the
old salt then stay until `rm`, or until versions that are written in this grid displace them.

S3's lifecycle rules had the same mistake, and now keep the last copy of each salt.

**The tests.** `a_copy_is_displaced_by_no_copy_of_another_domain` and
`the_last_copy_of_a_domain_outlasts_those_of_another`.
