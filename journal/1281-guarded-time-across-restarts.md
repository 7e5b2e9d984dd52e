# 1281. The guarded time outlasts restarts

Extends [1004](bugs/1004-a-wrong-time-server.md).

## The problem

Three ways in which a wrong time server lost data:

1. The week for which an `append` token's versions displace nothing went by the wall clocks, so a step ended it.
2. Nodes that *started* with clocks ahead believed them, and every lock ended. A power cut is just when clocks go wrong.
3. Found while mending those: a lock that was set after a start with clocks behind, and a version that was written while
   they were behind, were old as soon as the clocks were right again.

To a node, the second is the same as a year without power. So no design can both end locks on time after a long outage
and keep them after a wrong start, unless somebody tells it which has happened. But it can choose the harmless error.

## Options

| Option | Verdict |
|---|---|
| Each disk saves its node's last time | A node that was away alone must learn from the others anyway, and a full disk needs one more write. |
| Cap the time at the last record plus a bound | Every lock that is shorter than the bound still ends. |
| Believe a node whose time of starting is near the record | Wrong: the record catches up with that fixed time, and then a clock that is a year ahead is believed. |
| The map records the median every ten minutes. A node compares its own account with that record *plus its uptime since*, and goes by the record if they differ by over an hour | Chosen. A constant error stays disbelieved for ever, and a returning node is right once it has the map. |

An hour, and not a day, since a hardware clock in local time is up to 14 hours wrong. `clock --confirm` sets the record to
the nodes' wall clocks. It can state no other time, so a stolen administrator's token still ends no lock. It is refused
unless the caller's own clock agrees, which catches an administrator who confirms without looking.

For the third way, an `append` token's version is dated by the later of the two times, as a new lock is.

The simulator had hidden all of this: a restarted process got a right clock. It keeps its error now.

## What it costs

After the whole grid was off for over an hour, locks and probations end late by that much until somebody confirms; the
status and each refusal say so. An idle grid writes a map every ten minutes. A start of five peers with clocks under an
hour ahead is believed, and so is the first start after an upgrade, whose map has no record. If a grid is formed with
clocks that are ahead, and they are then mended, new locks are longer by that much until they are confirmed.
