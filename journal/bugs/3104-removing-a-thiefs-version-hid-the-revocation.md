# 3104. Removing a thief's version hid the revocation from its copy

**Who found it.** An independent test of retention, on real processes.

**How it showed.** An administrator revoked a stolen token and removed its junk, with no sync in between. A week later the
second site deleted the good copy in favour of the junk's.

**The cause.** `sync` learned of a revocation only from a live original
([2115](2115-a-revocation-did-not-reach-the-copies.md)).

**The fix.** The tombstone of an `append` token's version remembers its writer, if it is deleted within twice the probation. A
new shelf lists those that a revocation has disowned. Each run reads it, and disowns their copies. A sync back returns them as
disowned.

| Option | Why it lost |
|---|---|
| Disown each copy on probation whose original is gone | Behind a source that keeps one version, the second site would never expire any |
| Remember every writer | Where tokens are rotated, nearly all days would be listed in every run |

**What is left.** A version that is deleted after 14 days, with no sync since the revocation. Its copy's probation has then
ended, unless it was copied over a week late.

A second independent test found another order: the junk is removed, returned by a sync back, and only then revoked. The returned
version bears the sync's token, so the revocation misses it. It would have to inherit its tombstone's writer, which a root has no
field for. That has not been tried.

**The cost.** One more listing in each run, which is mostly empty. While it is not, the target's versions of those days are
listed. A checkpoint has one more row for each such tombstone.

**The test.** `a_revocation_reaches_the_copies_of_versions_that_have_been_removed`.
