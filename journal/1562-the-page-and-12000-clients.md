# 1562. The page, the guide, and 12,000 clients

## Who sees what

The page took any token that may watch, which includes Prometheus's, and a plain client's in `default`. Those see counts and domains'
sizes, as they do in the metrics. Names, keys and reasons need an administrator. A role for a help desk would be a new format of token, and
was not built. The server searches and sends 25 jobs, so a poll's size does not grow with the fleet.

Days until full go by the blocks' size before parity, since the bytes on disk fall when a node dies. The pace is a median over samples a
day apart. It lives in the coordinator's memory, so it is rough for a day after a failover, and the page says what span it has.

## Measured

`crates/gridvault/examples/fleet.rs` made 12,000 clients with 30 tiny versions each, on 16 local nodes on tmpfs. These are the builds for
tests, of 268087e3 and, for retention, b7b534f9. The machine's load was 65 to 330, so the times are upper bounds.

| With 12,000 domains | All up | A leader killed just before | The only coordinator killed too |
|---|---|---|---|
| `domain list`, 6 runs | 0.49 to 0.71 s | 0.33 to 1.31 s | 0.14 to 0.35 s, without usage |
| `overdue` and `overdue --all --json`, 6 runs | 0.35 to 0.62 s | 0.33 to 0.44 s | 0.33 to 0.50 s |
| The page in Chromium: open, search, versions | 0.50, 0.19, 0.09 s | 0.35, 0.21, 0.09 s | 0.49, 0.18, 0.11 s, without tenants and growth |

| With 300 domains, from the start of `gc` | Deleted after | `gc` ended after |
|---|---|---|
| One version of each client, 11,996 in all | 8 s | 11 s |
| 22 of each, 263,912 in all, with a node killed after 2 s | 7 s | 9 s |

Each client lost a run of its oldest versions, which takes one request. A policy that leaves gaps takes one for each, and was not timed.
Afterwards `domain list` agreed with `inspect` for every domain of both grids, and a restart of the first changed no line of `overdue --all`.

A small `put` makes 4 calls to leaders, as at 6abab656. In `bench small`, the functions of the record took 0.04% of the nodes' samples,
and all persistent maps together, the roots' included, 1.8%. A killed client was listed as failed when asked 66 s later.

`domain set` reads all domains' names twice. With some 5,000 domains it took 0.4 s under load, so only 150 of the 12,000 got a policy.

## The guide

The drill first followed the guide before the page on recovery, and hung. That page loses four nodes for good, and then deletes what is
broken. The guide's versions were locked, so the grid would have stayed `unavailable` for a week. That is what a lock promises, and the page
on recovery says so. The drill follows the guide last.

An operator who lost four nodes then found `overdue --problems` saying "13 done, 0 failed", while `verify` called every version broken. The
record says what was stored, and not what can be read. So the morning check also fails while the grid suspects a loss.
