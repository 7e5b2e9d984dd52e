# A slightly smaller detector

*2027-01-05*

## The problem

The code that judges health was to shrink from 2,400 lines to 1,200. [099](099-one-failure-detector.md) put it in one
place, and left 2,074. **That target is missed, by far.**

Neither count came with its list of files, so here is one: `protocol/detector` without its tests;
`coordinator/{heartbeat,watch,terms/failover}.rs`; `node/{contact,coordinator_link,rpc,shunned}.rs`, `node/store/timing.rs`,
`node/leader/peers.rs` and `node/gateway/{fail_fast,retries,router}.rs`. Whole files, with comments, have 2,178 lines at
e43f0f63 and 2,141 at 882ef1f8. Of those, 678 are the detector itself.

## What was removed

- **A median for each supernode.** The delays that are compared do not grow with a queue, so one median over all disks
  that have slots will do. For that, a disk's mean no longer counts samples that it has not yet taken.
- **A stricter factor for a disk that is recovering.** It must have halved its own service time anyway.
- **Blame without replacement.** A leader with more than three stuck peers is a slow disk like any other.
- **Seven sets and maps** of disks, for one record of each. Slow, stalled and stuck are one verdict.

Seeds 61,000,000 to 61,001,499 passed with that, and no test was changed.

## What stays, and why

These were weighed on paper, and not built. Each would give up a behaviour that a fault test holds the grid to.

| Without | This would be lost |
|---|---|
| Witnesses, and broken links | A leader makes way in a partial partition, and no peer is replaced. |
| Nodes' own pings and timeouts | A gateway that is cut off sends its clients on within 3 s, with no coordinator alive. |
| Test writes | A slow disk is routed around once, and not again after every probation. |
| The wait for a write-back, and the general stall | Sound disks with hundreds of slots stay ([106](106-overload-on-separate-machines.md)). |
| Late heartbeats as slowness | A node behind a bad link is replaced. |
| Stuck peers | Anything that the other evidence misses ends at all. |

So half the lines means fewer behaviours, or a design in which a write does not need all twelve peers (R4), and a slow
peer need not be found within seconds.
