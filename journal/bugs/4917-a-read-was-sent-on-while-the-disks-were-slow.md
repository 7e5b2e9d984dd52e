# 4917. A read was sent on while the disks were what was slow

Found by the scenario `p1_a_crowd_that_is_spread_thinly_over_the_gateways_keeps_its_places`, which began to fail when other changes moved its timing.

A gateway with two restores had met no queue at any disk, so it did not count as crowded, and sent on a read that had waited 6 s. But its reads had taken 1.8 s each, nearly all of it
at a disk. Two guesses about the evidence of free gateways changed nothing: that stale evidence was kept, and that its factor of two was too small. The trace showed that it had none.

A reply that has taken a disk over a second now counts as a queue, so the gateway then needs that evidence.
