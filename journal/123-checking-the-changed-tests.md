# Checking the tests that were changed

*2027-01-05*

## The problem

A fault test may be replaced only by one as strict. Bundles, bases, admission and the detector had changed dozens of
tests, so each change was read again. A test can also become looser without being touched.

## What had become looser

- **A disaster** let some versions stay lost. `--base-version` now heals any ([089](089-bases-under-faults.md)), and the
  414 seeds of `--seeds 0..2000 --theme nights` passed with every version checked.
- **The ending model** no longer had the case in which no disk can testify, a status scenario had shrunk to one block,
  and S3's parts were no longer looked for without a base. All three are back, the last under exact placement.
- **The rate at four times the load** was no longer checked with slow sources. It is 46 of 54 MB/s short of CPU, and 60
  of 70 on hard disks, where 90% is the target.
- **The overload tests' failures strike an idle grid.** They come after 3 s, and a client now gathers a wave before it
  sends anything. After 11 s, all six miss the target of 3 s. At four times the load, short of CPU:

  | Fault after 11 s | The load | Slowest small backup | Terms ended |
  |---|--:|--:|--:|
  | None | 48.4 s | about 4.5 s | 0 |
  | Frozen | 55.5 s | 9.3 s | 12 |
  | Cut off | 55.3 s | 9.4 s | 12 |
  | Killed | 60.7 s | 12.4 s | **37**, as live nodes are taken for dead |

The last two are tests again, which fail and are ignored.

## What was tried, and not kept

| Change | Gain | Cost |
|---|---|---|
| A slow source's first wave does not wait to be full | 90% and 94% of the best rate | The run without a fault gets so much shorter that those with a fault miss their target |
| Each write frees its own part of the client's window | The small token's time falls from 0.54 to 0.48 of the large one's, on hard disks | None short of CPU, where a failure then takes 59 s for 53 |
| Repair decodes on the compute threads | 59.6 s for 60.7 | Still 37 terms |
| And writes are coded there too, as they are at their real size | No needless term short of CPU; small backups take 1 to 4 s | A failure adds 13 s to the load, and 883 terms end among 512 supernodes |

The last shows that **the simulator is not to scale throughout.** A leader codes a write of up to 1 MiB in place,
and a repair decodes 4.5 MiB at a time. Neither size is scaled, so simulated nodes do both on the thread that answers
heartbeats, for 64 times as long as they should.

## What is left

- After a failover, each container that has an unconfirmed block is filled on all its owners at high urgency. On hard
  disks bytes were then coded twice on average. That is the first suspect for the seconds that a failure adds.
- The small token mostly gets its turns at once. But a write takes 2 to 4 s on the saturated grid, and its last four
  commits a second each. Short of CPU, neither twice the client's window nor half the nodes' met the target.
