# 1623. Slow links, and old epochs

**Collection failed a backup on a very slow link** ([210](210-gc-fails-a-slow-backup.md)). One bound of 30 s served for a slow client, a frozen
one and a hostile one. The gateway can tell the first two apart, by whether bytes arrive. So a connection that has been silent for 25 s postpones
nothing, and the bound is ten minutes. The old reproduction passed once each at 16 and 32 kbit/s, where three runs of five had failed. It takes
minutes, so only the silent connection has a test. The cost is that a token can delay each epoch of `gc` by ten minutes.

My first version let a stalled root request use all of that time, which a test of S3 found. Such a request now postpones 30 times once it is due.
Each takes a round trip, so that still stretches with a slow link.

**Seed 56 of `random_nights`** ended in doubt because the mock grid forgot answers an epoch sooner than a real one. I thought the real case, a
client that is three epochs behind, too rare to mend. A scenario met it within the hour. A small put never asked for the epoch, so one failed
attempt left it in doubt. A client now asks, if it has not for a second. That was not enough, since a gateway that had just started told the epoch
of its saved map. It now waits up to half a second for a newer one. A gateway that has long been cut off can still tell an old epoch.
