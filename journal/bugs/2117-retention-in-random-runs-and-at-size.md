# 2117. Retention in random runs, and at size

**The random run.** `tools/sim/src/sites/retention.rs` has policies, the steps of `expire`, `rm`, `--replace`, `domain set` and syncs
work against each other under faults. Its oracle must explain every version that goes. 100 seeds passed, before
[2114](2114-empty-nights-displaced-torn-backups.md). It does not know the rules for periods, lost blocks or wrong dates: seeded tests
of the judge have those. Each rule was then switched off, in one build:

| Taken out | First seed that lost a version |
|---|---|
| A distrusted version is not good | 0 |
| The leader checks the successors in its key | 1 |
| The gateway checks those in other keys | 0 |
| Probation | 0 |

**The cost.** Measured once, with a development build and 16 nodes on one machine whose load average was 70 to 90. One domain had
12,000 keys of 30 tiny versions. The earlier figures are from [1284](../1284-retention-in-the-grid.md), at a load of over 50, so the
two columns were not taken in turns.

| Command | Before | Now |
|---|---|---|
| `gc` without a policy | 2.5 s | 4.3 s |
| `gc` that expires one version of each key | 4.8 s | 8.3 s |
| `gc` that expires 26 of each | 4.8 s | 13.8 s |
| `expire` of one version of each | Not measured | 40.6 s |
| `rm` of one key | Not measured | 0.1 s |
