# 1004. A wrong time server ends no lock

## The problem

Locks go by the median of nine clocks, but nodes that follow one time server are one clock. With all clocks stepped a
year ahead, a deletion passed every lock. And a lock that was set while they were a year behind ended as soon as they were
mended.

## Options

| Option | Verdict |
|---|---|
| Refuse a time that is far beyond the last one in the log | A grid that was off for a month looks the same, and ten small steps pass. |
| Count in the log how long leaders have run, and end a lock only when that has passed too | It survives restarts. But each outage lengthens all locks for good, locks that end at a date have no such count, and it needs periodic writes, which a full grid lacks. |
| Each node also tells its clock at its start, plus its uptime since | Chosen. It stores nothing, and a step changes only one of the two readings. |

The leader takes the median of each reading. Nothing says whether a step has spoilt the clocks or mended them, so a lock
is judged by the earlier median, and a new one counts from the later. Uptime is `CLOCK_BOOTTIME`, so a machine's sleep is
no step. Backups are still dated by the wall clocks, and `expire` has its own defences for those.

## What it costs, and what is left

If five peers started with clocks that were behind, and were then mended, locks end late by that much until those nodes
restart. The refusal says so. If they started ahead, new locks are longer. The simulator's last phase skips to the end of
all locks, and after more than four wrong clocks it skips that much further.

Five nodes that *start* while the time server is wrong believe it. To them that is the same as a year without power, after
which locks must have ended, so only an operator's word at each long outage could tell the two apart. A server that
makes clocks run fast, and never steps them, changes the uptime too, at the rate to which the time daemon
limits that.
