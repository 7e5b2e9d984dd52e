# 2116. A thief's version started a lifecycle rule's days

**Found by** an independent test of [2107](2107-probation-had-holes.md)'s cure.

**How it showed.** Under `NoncurrentDays` of 30, a good version went on the day on which the next trusted one came, since a revoked
token's version had followed it long before.

**Cause.** Only trusted versions counted as newer, but the days ran from the very next version.

**Fix.** They run from the next version that is not on probation.

**Test.** `a_revoked_tokens_version_does_not_start_the_days_of_the_one_before_it`.
