# 3201. A full disk was relieved by a nearly full one

**Found by** random runs of full disks ([2507](2507-slots-go-back-and-forth-in-a-full-grid.md)). Seed 88 of that theme did not come to rest at 6c208399, and each of its moves was traced.

**Cause.** A full disk gives away all its slots, to disks that stay below three quarters of their capacity, and 5% clear of being full. These disks were full at half of
their capacity, so only the 5% were left. Estimates erred by more. Between two terms, a slot's size is guessed from its share of the addresses: 0.2 KB for a narrow one that took 22 KB.
So the taker became full, and gave all its slots to the disk that had just been emptied.

**Fix.** The three quarters are of what the disk holds when it is full, and the status says `room` by the same rule. Seed 88 came to rest with 85% too, but that would be one more constant.

**Test.** `r13_a_disk_that_is_half_used_and_yet_nearly_full_relieves_none`, and that seed.

**Cost.** A disk stands in for a full one up to 73% of its capacity where it was 75%, or up to 63% if it has under 64 GiB. The balancer still levels up to 95%.
