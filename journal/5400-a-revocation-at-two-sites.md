# 5400. A revocation at two sites

## The problem

"Revoke the token within 7 days, and its versions never displace others" failed in two ways for a client with a standby: when
the revocation reached the other site late (bug 5410), and when the role was `write` (bug 5411).

## Options

| Option | Why not |
|---|---|
| Carry the time of the revocation, and nothing else | A sync back that runs before the next `sync --settings` still vouches for the junk. It also needs a new level. |
| Put every version of a token with a twin on probation at its first site | Its own `expire` would then need `--now`, and each leader would need the table of twins |
| Refuse `--standby` for `write` | Such tokens exist |
| **The sync vouches for nothing while either grid has stopped the writer or its twin** | Chosen. It needs no time, no new format, and no `--settings`. |

A sync asks both grids for their twins and revocations, once in a run that looks at any domain. A `read` or `copy` token is
now told of the twins in its domain for that.

From level 13 on, the sync also carries the time of the revocation, so that the standby disowns the twin's own versions as of then.

Such copies are left waiting, and are not disowned. So `token resume`, after a thief has revoked every token, undoes it all.

## The cost

The rule ignores when the token was revoked. A copy that no sync had vouched for by then waits for good, even if its original
had passed its 7 days. It displaces nothing, and gives way to newer ones, so the standby only keeps more.

A standby that hears nothing for 7 days believes what the twin has stored there, and its own policy then deletes for that.
Letting a twin's originals await the first site would stop all expiry there once that site is gone for good.
