# 3105. A thief's version displaced a good one through a rule's marker

**Found by** an independent test of retention, on real processes.

**How it showed.** A bucket kept one noncurrent version of an expired object. A revoked token's junk expired in turn, and the
good version was deleted.

**Cause.** The junk did not count as a newer version, but the marker that the rule had put on it did.

**Fix.** The versions count as they would without those on probation: a rule puts no marker on a marker, so two such count
once. To skip the marker would have kept the junk for ever. The same mistake let a marker or junk pass the check for lost
blocks in the place of the object beneath it, so the newest trusted object that stays is checked too.

**Tests.** `a_revoked_tokens_version_displaces_none_through_the_marker_that_a_rule_puts_on_it` and
`neither_a_marker_nor_a_version_on_probation_spares_the_one_beneath_it_the_check_of_its_blocks`.
