# 2320. A read left its gateway at the end of a crowd

**The timer is gone:** see [2602](bugs/2602-a-read-leaves-only-a-gateway-that-is-itself-slow.md).

**Who found it.** `p1_a_crowd_that_is_spread_thinly_over_the_gateways_keeps_its_places`, after unrelated changes had
altered its run.

**How it showed.** With 27 of 30 restores done, one read was sent to another gateway. No restore failed.

**Cause,** by reading. Other gateways are free at the end of any crowd, so that counts only once the disks have had no
queue for 6 s. The last few restores took longer than that, and were too few to queue at a disk.

**Fix.** The disks must have been quiet for 12 s. That is a wider margin, and no proof: a longer tail could still do it.
No rule without a time was tried.

**Cost.** After the disks have queued, a read leaves a gateway that is really slow up to 6 s later.
