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

## What is left

**This is still open for other seeds.** All 23 tests are as they were in 0.2.0, and pass with their own seed, by 0.44 s at least where the limit is a time. Of the seeds 1 to 7,
four pass everything. The others miss only the slowest small backup, on hard disks at four times the load, in four runs of 42: by 0.12, 0.16,
0.26 and 0.91 s. No kill missed, and nothing short of CPU. Two kinds of backup are the slowest in the traces.

- One that began 3 s before the fault, and whose last write waits for a new term's first batch. That comes 2.5 to 3.5 s after the fault, since each
  simulated disk then owes 2.5 s of work. [158](158-overload-tests-fail-with-other-seeds.md) has that flaw of the simulator.
- One whose new client begins at the silent node, even 10 s later. It loses 1.5 s there, and may then be among the slowest anyway.

These were tried, with a late cut and seeds 1 to 6. The figures are means, in seconds, without the fault and with it.

| | Slowest small backup | Whole load | Verdict |
|---|---|---|---|
| As merged | 4.8, 6.4 | 45.1, 48.9 | |
| A batch with a small write takes only one large one | 4.5, 6.0 | 45.1, 49.6 | The fault adds as much. |
| Half the smallest window | 4.7, 6.1 | 45.2, 49.4 | Likewise |
| Simulated disks answer only once they have done the work | 4.9, 5.8 | 46.0, 51.6 | It changes the tests' timing, and leaves the whole load no margin. |

A new client that greets a second gateway after 0.4 s lost 0.4 s at a frozen one, not 1.5. That cured the miss of 0.26 s, and none of the other three.
It would double the handshakes of a crowd that starts at once, and is not merged.

**The lone client** took 0.36 to 0.50 of the crowd's time in 27 runs, where 0.5 is allowed. In the worst, seven of its 47 bundles had their
home at one leader. It was no light user there, and waited its turn like the crowd, for up to 3.4 s. A leader knows only its own writes.

**Slow sources** on hard disks got 92 to 93% of the capacity with those seeds, where 90% is asked, and only just 90% on a later commit.

The expected failure now tries one seed after another, since any single one stops failing with the next change. On a later commit it failed otherwise:
at half the load, the whole took 16.1 s, where 16.0 are allowed. That was not traced, and the longer giving way may be the cause.
