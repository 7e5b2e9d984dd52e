# 5411. A revoked writer's junk emptied the standby

**How it showed.** Found by a test of two sites on real processes. A `write` token with a twin replaced its dump with
junk, and was revoked that day. A week later the standby's policy had deleted every good version.

**Cause.** Only an `append` token's versions had a probation, so the copies of a `write` token's never awaited their
source.

**Fix.** The copies of any token that has a twin await their source. The tombstone of a signed version notes its writer,
or the copies of an honest `--replace` would wait for good.

**Test.** `r25_what_a_revoked_write_token_with_a_twin_has_written_displaces_nothing_at_the_standby`, and its neighbour
on honest replacements.
