# 1403. Slots of unknown size kept a full grid from resting

Seed 959 of the random runs failed with "R13: after AddNodes, the grid does not come to rest". The check is right. Full disks
gave all their slots to emptier ones, which became full in turn, and gave them back whenever a probation ended.

A stand-in must have room for the slot's footprint. Between two terms, that is estimated from the other supernodes. But here
all ten changed terms at once, so no leader had a report, and every footprint counted as zero. The terms that followed a few
milliseconds later gave more slots to disks whose room was already promised.

Now, while no leader has reported its contents, a disk to which slots are being copied does not stand in for a full one. The
full disk waits for the next report, or takes another stand-in. Stand-ins for dead and slow disks are chosen as before.

Seed 959 now comes to rest within 40 seconds. It is the only test of this case, and a change of schedule may lose it.
