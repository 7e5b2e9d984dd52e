# one-disk-stands-in-twice

*2027-01-05*. A cause of [158](158-overload-tests-fail-with-other-seeds.md).

**How it showed.** On hard disks at four times the load, a killed node now and then added over 3 s to the whole load. In
such a run one disk wrote a tenth more than the usual one and was never idle, while the others waited for it.

**Cause.** That disk had 14 slots, and four others had 12. Among 16 nodes a supernode has four disks to choose its stand-in
from, and each took the least loaded with no thought for the rest. In a model of that, 29% of all failures left some
supernode with only disks that stood in already. Every batch waits for its slowest disk, so the grid then lost a seventh of
its rate, and not a thirteenth.

**Fix.** Among equally loaded disks, a supernode takes the one that the fewest other waiting supernodes could use. That is
one more sum in the layout. In the model 1.5% of failures still double up. An exact matching would end that, at the price
of a search in every failover.

**Test.** `in_a_small_grid_no_disk_stands_in_twice_while_others_need_not_at_all` in `protocol/placement/tests/failures.rs`.

**Cost.** A few more lookups for each slot when a layout is made. Not measured. It only breaks ties, so no rule of
placement changes.
