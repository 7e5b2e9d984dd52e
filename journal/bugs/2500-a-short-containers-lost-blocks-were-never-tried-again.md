# 2500. A short container's lost blocks were never tried again

**Found by** an independent test of [2200](2200-repair-of-eight-and-four-filled-the-grid.md), on real processes. An 8+4 block was lost to four more failures and a
flipped bit. The four came back, and it stayed in doubt for good, so that `verify` could judge no 8+4 backup.

**Cause.** A reexamination fills all of a container, and so left out the short ones. Since 8+4 blocks now stay in those, that could last.

**Fix.** The leader reads a short container's lost blocks, of either parity, and moves out those that come. That is a rescue like the others, so
it leaves room for backups. If it fails, the look ends all the same, since commits wait for that.

Filling as far as the 8+4 blocks go lost: a lost block may lie beyond all others, and each look would read twelve whole files. A first form read at every look, and
so repair never came to rest. It now reads again only after a new loss, a new scrub or term, or the return of a disk.

**Test.** `r20_returning_disks_mend_a_lost_block_of_a_container_that_stays_short`. **Cost.** One read of each such block on those occasions.
