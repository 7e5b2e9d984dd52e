# 4281. Settings and jobs at a second site

## The problem

No quota, policy, lock rule, schedule or revocation reached the second site. Copying them blindly would give a thief of the first
site's administrator's token the means to empty the second: one `--keep-last 1` does it.

## What waits is not stored

The obvious design is a queue of pending changes in the second grid's map, with commands to list, accept and drop them. It needs
rules for a change that is superseded, undone, or overtaken by the second site's own.

Instead, what waits is the difference between the two grids that is not harmless. Each run computes it anew. `--accept` takes a
hash of that list, so a thief cannot slip a change in between the look and the acceptance. The cost: a second site that wants a
stricter lock than the first is told of the difference for ever, and should not use `--settings` for that domain.

An exception for a new, empty domain was considered, since every new tenant's contract now waits. It would let a thief set a
lock of 100 years on a tenant who has yet to back up, so there is none.

A shorter `--lock-for` waits too, since it protects less. A domain's policies go or wait together, since the longest prefix
decides. A seeded test compares the rule with what the judge deletes, for 1,000 pairs of policies.

## The lock rule could be bypassed

The first design held back `--lock-for 100years`, and then copied each new version with the lock that this rule had given it. `lock`
on old versions did the same. So with `--settings` a copy's lock now ends within 400 days, which any client's token may ask for,
or within the standby's own rule. To refuse such a copy, as a `copy` token must, would have left the backup at one site.

## Revocations

`Access::suspended_ms` lists the twins that may only read. Their versions on probation are disowned as after a revocation. A thief
can revoke every token, and so stop all writes at the standby. So `token resume` undoes a suspension: otherwise 12,000 files would
have to be delivered after all.

Which token is whose twin is stored at both sites, and a sync believes only the target's table. Pairing by name would have let the
first site's administrator reach any token of the second.

A tester found two faults in which domains take settings. One token whose first site was the target kept all of its domain's
revocations from being copied, so those now go by each twin alone. And a claim to hold the copies of a tenant who was only at the
standby removed that tenant's quota. A source that makes such a claim now needs a twin in the target's table.

## The morning check

With the schedules copied, every twin would be overdue at the standby on every normal night.

| Option | Why not |
|---|---|
| `overdue` asks both sites and merges | The page and the alerts stay wrong, and it fails just when one site is down |
| A version names its writer's twin, and its copy counts for that job | A key's leader cannot check that token, so one tenant could flood another's jobs |
| **An administrators' sync copies the jobs' records** | Chosen. Records already add up in any order, and failures, flags and dismissals come along |

Records are read before the versions are copied, and written only for domains that were left complete. So "done" at the standby
means that the copy is there. A run that is still going is not copied, since it would seem to fall silent during a long sync.

A job that an administrator ends by deleting its key is not ended at the other site, since its absence tells nothing.
