# 1181. A gateway that gets few of a crowd's clients missed the crowd

**How it showed.** `p1_large_restores_from_hard_disks_all_finish` sent a read on to another gateway, with 6 of 19 seeds. No
restore failed.

**Cause.** A gateway knew a crowd only by three streams that waited at itself ([604](604-a-restore-stays-at-a-gateway-that-loses-packets.md)). Clients pick
gateways by chance, so of 100 clients and 12 gateways, one gateway often gets three or fewer. It took the busy disks for its own
slowness.

**Cure.** The disks know better, since the whole crowd queues there. A gateway whose reads meet such a queue is crowded.

| Evidence of a crowd | Seeds that failed |
|---|---|
| Three streams wait here | 6 of 19 |
| Or a disk has answered this gateway with `Queued` | 1 of 16. The first four reads are never queued: the others queue behind them. |
| **Or a disk's reply says that it has so answered anybody in the last 4 s** | None of 7, among them all that had failed |

On narrow links no disk has a queue, and with 100 tokens 1 seed of 12 still failed: at a gateway with four clients, two were
served and two waited. So the streams that are served count towards the three as well. That seed and 7 others then passed.

**Test.** `p1_a_crowd_that_is_spread_thinly_over_the_gateways_keeps_its_places` has 30 clients. It failed with 3 of 3 seeds
before, and passes with 8 of 8.

**Cost.** A byte in each reply. For five minutes after any disk has had a queue, a gateway that is itself slow sends nobody on.
