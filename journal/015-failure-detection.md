# Failure detection and failover

*2027-01-04*

> The detection that is described here has been replaced by [one failure detector](099-one-failure-detector.md).

> **Partly overturned.** The fixed timeouts now grow under overload ([044](044-adaptive-timeouts.md)), and other nodes
> are asked about a node that is silent ([050](050-indirect-failure-detection.md)).

## The problem

A batch needs all 12 peers and every stream touches every supernode, so one dead, frozen or slow node stalls every
backup until it has a stand-in. That must take under 3 s. But each new term costs syncs on 12 nodes, and a detector that
is quick to blame will flap on a one-way cut, or blame everybody when the trouble is its own.

## What we chose

Only this design was built. Keeping the next term prepared in advance was not tried, since finding the failure takes
longer than ending the term. [A slow peer](046-straggler-detection.md) measures that, and tries two other designs.

- **Two witnesses.** The coordinator probes every 200 ms: a refused connection is death, and so is a second of silence.
  Leaders report peers that keep a batch waiting, which catches slow disks and cuts that the coordinator cannot see.
  Maps travel in calls of their own, so that a large one is not mistaken for silence.
- **Replace at once, trust slowly.** A stand-in is cheap, since nothing is rebuilt before `rebuild_after`. The hand-back
  is what could flap, so it waits out a probation: 1 s after a restart, and 2, 4, ... 64 s for offences under one mount.
- **The coordinator doubts itself first.** A silence during which its own pulse skipped does not count. It fences only
  if 9 peers have answered within 700 ms and the registry has just answered, because a fence stops writes until the next
  term is recorded. One that cannot see most nodes leaves its lease unrenewed, so that a standby can try.
- **After an outage** the first 9 peers wait 3 s for the rest.

## Figures

16 node processes on one machine, with a load average above 100 on 32 cores from other work. Three clients each put
2 MiB in a loop; the figure is the longest whole `put`, of which 0.35 to 0.5 s is the undisturbed cost. No put failed.

| Fault | Commit | Longest put | Healthy and settled, after the fault was lifted |
|---|---|---|---|
| A node killed, three times | 8012779 | 0.65, 0.57, 0.92 s | 3.9, 3.9, 5.9 s |
| A node frozen for 4 s, three times | 8012779 | 1.70, 1.87, 1.81 s | 4.8, 4.8, 8.9 s |
| A node wiped | 8012779 | 0.91 s | 6.9 s |
| The only coordinator frozen for 3 s | 8012779 | 0.66 s, and no new term | at once |
| The active coordinator and a node killed together, with etcd, three times | dbabb2a | 1.84, 1.67, 1.53 s | 1.9, 2.5, 3.8 s |
| The active coordinator frozen and a node killed | dbabb2a | 2.20 s | 5.8 s |

## What went wrong

We expected laggards to be rare and real. Then, at dbabb2a, a grid grew from 24 to 64 nodes, splitting from 32 to 408
supernodes and losing 3 nodes on the way, at a load average that reached 270. No put failed, and it settled with its
fullest node at 1.075 of the mean, but **the longest put took 14 s**, and complaints began 303 attempts to end a term,
86 of them in one second. The machine as a whole had stalled, and each stand-in added to its work. Two changes followed,
whose effect has not been measured:

- When leaders blame more than 3 nodes, and more than a tenth of all, complaints wait 10 s. Deaths do not.
- Voluntary new terms are begun only while fewer are opening than half the number of nodes.

The same run showed `status` calling a supernode unavailable while its peers were still joining a new term.
