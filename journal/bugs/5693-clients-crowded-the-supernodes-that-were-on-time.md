# 5693. Clients crowded the few supernodes that were on time

**Who found it.** CI: `overload::hard_disks::four_times_the_load_keeps_the_rate_with_slow_sources` did 62 MB/s of 69, where it asks for 90%.

**How it showed.** That test had passed narrowly since [4134](../4134-slow-sources-left-the-disks-idle.md). The disks were idle for the first 4 s of 45, of which 1.3 s were the
first wave's wait. Without that wait the rate fell. A count of each supernode's batches showed why: five of sixteen took nearly all of the last third, and held 84 to 373 MB in the end.

**Cause.** A leader tells clients to put new blocks elsewhere while it has a straggler: one to three peers that are awaited for 0.7 s. On an overloaded grid a batch takes a second,
so that was true of most leaders at any moment. Clients that chose their homes together all chose the same few.

**Fix.** A peer straggles only after three times the usual time of its supernode's batches, and 0.7 s at least. The first wave's wait is gone.

| Simulated rate at four times the load, of the capacity | Seed 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| As it was | 0.89 | 0.93 | 0.93 | 0.89 | |
| No wait | 0.86 | 0.90 | 0.91 | 0.87 | |
| A window that tolerates four times the delay | 0.89 | 0.83 | 0.89 | 0.91 | |
| Three times the usual | 0.90 | 0.92 | 0.97 | 0.91 | 0.96 |
| Twice the usual, and no wait | 0.89 | 0.93 | 0.93 | 0.92 | 0.93 |
| **Three times the usual, and no wait** | 0.95 | 0.95 | 0.99 | 0.94 | 0.97 |

**Cost.** On an overloaded grid, clients avoid a peer that is really stuck only after some seconds. The overload tests of killed, frozen and slow nodes still pass.

**Test.** The one above, unchanged.
