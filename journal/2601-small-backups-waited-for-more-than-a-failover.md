# 2601. Small backups waited for more than a failover

**Found by** the overload tests on hard disks ([2350](2350-small-backups-in-a-failover-on-hard-disks.md)). Every batch, and every call of the
slowest small backups, was traced for a late freeze with four seeds.

| Cause | Fix | Test |
|---|---|---|
| A root's wait at a busy leader used up its gateway's time for retries. | They start afresh after the first attempt, as a write's do. | `a_root_that_has_waited_long_at_its_leader…` |
| A root was answered only after the next batch had healed other writers' blocks, which took 0.7 s. | Only those writers wait for that batch. | The overload tests |
| A new leader read its peers' clocks only once its term was open. So waiting roots missed the first batch, and the healing one after it, which cost 0.3 to 1 s. | It reads them while the root waits. | The overload tests |
| No large write gave way for over 2 s. Most begin to wait at the fence, so all came back just as the new terms opened. | A write may wait through the failover and its grace, each of up to 2 s. | `a_write_that_has_waited_through_a_slow_failover…` |

**Cost.** After a slow failover, large writes resume up to 2 s later than before. A load of 49 s took 0.2 s longer, in the mean of eight seeds.
