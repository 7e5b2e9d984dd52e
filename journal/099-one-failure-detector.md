# One failure detector, which does not go by how long batches take

*2027-01-05*

## The problem

With no fault at all, `bench` made the coordinator end 2,226 terms in ten minutes on 240 machines. Leaders blamed any
peer that was later with a batch than the ninth, and under load some peer always is. Each stand-in was more load. Five
entries ([015](015-failure-detection.md), [044](044-adaptive-timeouts.md), [046](046-straggler-detection.md),
[050](050-indirect-failure-detection.md), [064](064-partial-network-partitions.md)) had each added an exception, and
none of that code could be tested without a grid.

## The choice

A batch's time mixes the network, the cores, the disk and every queue before them. So it is no longer evidence, except
as a last resort after 6 s. Each part is measured apart, in a way that a queue does not change: a process by heartbeats,
a link by pings, and a disk by its own service time. The model is at the top of `protocol/src/detector/mod.rs`.

- **Witnesses ping a suspect,** where they used to say only what their own calls had shown. That evidence lapsed once a
  fault was routed around, which took three timers to bridge. Now a verdict lasts as long as its cause.
- **A replaced disk is measured by test writes,** where it used to be given its slots back to see what happened.
- **A late heartbeat does not hold back the next,** so a node that is far behind is still heard often.

Only this design was built. Phi accrual was not: it learns each node's usual gaps, so it is at its most alert just when
twelve thousand clients start at once. The device's own counters would show the kernel's work too, but a disk here is a
folder, which need not have a device to itself.

## Figures

`cargo run --example slow_peer`, at 3f35cf9 and with the first version of the detector. Each cell is the longest backup
in ms, and the new terms of three runs.

| | Before | After |
|---|---|---|
| A leader is killed | 496; 9 | 404; 9 |
| It is frozen | 1611; 9 | 1615; 9 |
| Its disk stalls | 1657; 81 | 2459; **9** |
| Its disk takes up to 1 s | 3812; 27 | 4138; **9** |
| Up to 0.3 s | 2422; 27 | 2239; **9** |
| All disks take up to 0.3 s | 4639; 0 | 4506; 0 |

A stalled disk is found later than before, and only once.

The terms that were ended in the random runs of seeds 0 to 119, other than planned ones. Other changes lie between the
two commits, and the same seed does not draw the same faults.

| | A leader deposed | A peer slow or cut off | Down, remounted, broken or handed back |
|---|--:|--:|--:|
| 3f35cf9 | 139 | 251 | 6,328 |
| a5cb526 | 0 | 101 | 5,867 |

At a5cb526, which also has admission control, 1,500 seeds passed. With 16 real nodes and their coordinator pinned to one
core, 200 clients wrote 3 GiB and no term ended. Three nodes that were frozen under that load were found down after 1.3,
1.8 and 1.4 s. `scripts/bench/disturb` ended no needless term on its saturated link, and found the frozen node in 1.7 s.

## What went wrong

- **A stall was first measured against a constant.** With 512 supernodes on simulated hard disks, every disk was busy
  for seconds with its journal's flush, six were replaced one after another, and 10,205 terms ended. A stall now counts
  beyond the peers' waits, and a large failover counts as a general stall. With admission control, which came at the
  same time, just the killed node's 307 terms end.
- **Service time is not all that it seemed.** On 20 real machines at 100 IOPS, two sound disks with 300 slots each were
  called slow, most likely during the kernel's write-back of their files. 463 terms ended at once, their fences timed
  out and were repeated, and backups failed. So slowness must outlast a write-back, a slow disk's terms end a few at a
  time, and a fence's timeout allows for its disk's queue.
- **Those two disks then never recovered,** since a test write costs a whole sync, and their peers' service time was
  spread over the MiB of large commits. A test write is now compared with the peers' whole commits.
- **A slow disk flapped** while it was tested only for as long as it looked slow: one good second ended the tests.

## What is left

- The code is in one place, with a table of tests, but it is no shorter. The pure part has about 700 lines.
- A disk with hundreds of slots at 100 IOPS that really stalls holds up backups for a minute.
- A network that passes pings and drops large packets stalls writes for 6 s, again after each probation. It was 1.2 s.
- Reads are not counted as work, and a disk that is slow only to read is not found.
- Clients, status polls and hedged reads still have timeouts of their own.
