# Overload on separate machines, and a cheaper flush

*2027-01-05*

## The problem

With admission control and the new failure detector, the [simulator](105-queues-in-the-simulator.md) passed the case of
512 supernodes on 20 hard disks. Twenty virtual machines with disks held to 100 IOPS did not (a5cb526): they took under
25 MB/s, then healthy disks were called slow, and terms were ended some 7,500 times in 85 s. All the figures are in
[1981](1981-performance-before-0.2.0.md#under-overload).

A flush of the journal syncs a log and a container for each slot: 600 files there. On ext4 each sync commits the file
system's own journal, and took nine operations. So a flush kept the disk busy for a minute.

## A cheaper flush

Seconds to make 96 files with 150 kB of new bytes each durable, at 100 IOPS, in one run:

| How | New files | Existing files | |
|---|--:|--:|---|
| One sync after another | 8.6 | 10.5 | As before |
| Eight threads | 5.1 | 5.1 | Takes half of the disk's threads |
| Start the write-back of 32 files, and then sync each | 2.3 | 4.2 | **Chosen.** The syncs are as they were, so durability rests on nothing new. It needs one `unsafe` call. |
| `syncfs` | 1.2 | 2.9 | Also waits for whatever else is on the file system, and old kernels report no errors from it |

With that (85b507c), 354 supernodes passed, and 512 ended no needless term. But 512 still took only about 15 MB/s, and
some backups made no progress for 90 s. We suspect the pacing of commits behind a flush, and have not shown it.

## A timeout that never grew

Random runs with scarce hardware found a term that could not be ended (seed 314 at 6babba0). Ten peers copied the log
from one, each gave up on its piece after 2 s, and all asked again, for ever. A longer timeout would have delayed every
failover whose source has a stalled disk. So the timeout doubles with each late piece, and that seed then passed.
A ping has since replaced the doubling ([120](120-slow-transfers-and-hoarded-tickets.md)).

## A slow disk that seemed to recover

In the simulator and on the machines, a slow disk got its slots back under load. Its test writes were compared with its
peers' whole commits, which grow with the load. Comparing it with their service times as well changed nothing. Now it
must also take half the time at which it was found slow, or little more than its peers. That mended the simulated case,
and has not been run on the machines.

## Wrong guesses

- **That one short run gives a grid's capacity.** One was disturbed, and gave half of what the grid took afterwards. The
  loads that followed from it were too light, and were run again.
