# 2115. A revocation did not reach the copies

**Found by** an independent test of [2107](2107-probation-had-holes.md)'s cure.

**How it showed.** A thief's version was copied, and its token revoked that day. A week later the second site's policy deleted the
good copy in its favour, whatever syncs had run.

**Cause.** A copy was disowned only if its original was when it was copied.

**Fix.** The digests count disowned versions, so `sync` sees the day differ, and disowns the copy by an amendment. A `copy` token
may send that, since it only keeps more. Nothing undoes it.

**Test.** `a_revocation_reaches_the_copies_that_were_made_before_it`.
