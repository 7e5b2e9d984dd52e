# 2107. A version on probation could steer retention, and outlived its token

**Found by** independent tests of tokens, and of deletion by policy.

**How it showed.** An `append` token stated a write order that put its version before a good one. That changed the good one's date,
and `--keep-daily` deleted it at once. And a token wrote worthless versions and was revoked: eight days later they had displaced
the good one.

**Cause.** The pass without the versions on probation used the order, dates and grades of the whole series. And the map did not
know when a token had been revoked.

**Fix.** The trusted versions are sorted, graded and judged by themselves. Each version on probation is then placed among them by
its end and its key alone, so that a thief cannot move last week's honest versions either. The map keeps the time of each
revocation. Gateways mark the versions that were on probation then as disowned, in listings, so that `expire`, lifecycle rules
and `sync` need no list of tokens.

| Option | Why it lost |
|---|---|
| Keep every version while it is on probation | A revoked token's versions would then stay for ever |
| No version of a revoked token displaces any | Replacing a token would stop the thinning of all that it ever wrote |
| Disowned versions are merely not good | The thief's would displace the honest ones of the same week |

**Tests.** `nothing_that_a_thief_states_expires_a_backup_that_would_have_stayed` on 3,000 seeds, and
`a_token_that_is_revoked_during_its_versions_probation_never_displaces_an_older_one`.

**Cost.** After a token is replaced, its last week's versions go only once the new token's have taken their places.
