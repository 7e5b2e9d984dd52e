# 1284. The grid applies retention policies

## The problem

Each contract needed a cron line, on a machine with a token that may delete.

## Options

| Who applies a policy | Verdict |
|---|---|
| The state machine, on entering an epoch | Every replay would depend on the database of time zones, and it cannot check that what stays can be read. |
| One node, by a listing of the whole grid | It would list every S3 object in every epoch. |
| Each leader for its own keys, through its node's gateway | Chosen. It scans its own memory, and only a series that loses a version costs a call. Locks, the check of trees and the audit log apply as to any client. |

The oldest versions of a key go in one request. `gc` takes one more epoch, and the coordinator opens none for it until each leader has reported
its pass.

## What was found on the way

`--keep-within` went by the wall clocks. With all of them a year ahead, one new backup expired all others. The function has one
time now, the guarded one, by which such a date is doubtful. That holds for `expire` too.

A node cannot read a directory's catalog, so it cannot tell whether a small directory of an old client has files. Such a version displaces
nothing.

`domain set` changes only the rules that it names. If it replaced the policy, adding `--keep-yearly 7` would delete every
daily version within hours. For the same reason `--keep-all` on a prefix does not fall back to the domain's policy; `--inherit` does.

## What it costs

Judging and deleting are two steps. Just before it deletes, a node looks up the newest version that it keeps, but an `rm` of
that version in the same moment is not noticed.

## Measured

At a42ca98e, once, with a development build and 16 nodes on one machine whose load average was over 50. One domain had 12,000
keys of 30 tiny versions, and 12,000 others had one version each.

| Command | Took |
|---|---|
| `domain list`, three times | 0.40 to 0.50 s |
| `gc` without a policy | 2.5 s |
| `gc` that expires one version of each key | 4.8 s |
| `gc` that expires 26 of each | 4.8 s |

A key with one version takes 1,087 bytes of its leader's memory, where it took about 4,000.
