# Homes, bases and disks under faults, on separate machines

*2027-01-05*

## The problem

Since the last check on separate machines, of a2fc028, the grid had got homes, bases and derived receipts, hints,
admission control, a new failure detector and `put --nbd`. All but the last had been
[checked from outside](119-checking-bases-and-homes-from-outside.md), but on one machine, where no unsynced write is
ever lost. Nobody independent had read the checker's last change. This work used the documents and the public API alone.

## The checker

**51338ea6 did not weaken a rule.** It can name more supernodes as hit by `give-up`: those without blocks, and those
that only the status after the kill shows. But each is named by the same test as before, and has truly lost its peers.
That test is generous in one way, then as now: it counts every moving slot as lost. In the first run below it named 30
supernodes, where the grid counted 25. We left that, since the other way is to believe the grid that is being judged.

**The excuse for "lost" was wider than the promise.** 874430b7 narrows it in three ways, with no new limit.

| | Before | Now |
|---|---|---|
| It begins | When the nodes are killed | When the first is forgotten |
| It covers blocks that were sent | Before the nodes are started again | Before the first is forgotten |
| It ends | 15 s after their start | At the first `healthy` status, if that is sooner: after 1 to 2 s, on one machine |

A read of several blocks is still excused if any one of them is, since the error does not say which it means.

**`put --nbd` was in neither of the lists** of what is and what is not checked. `scripts/check/disk-nights` now runs
beside the load. And `run --dir /dev/shm/...` passed, but left no record, because its sandbox covered that folder.

## The runs

Both were of e43f0f63, for 930 s, on 20 nodes and 3 machines with etcd and a coordinator, each of one core. Two of those
had an S3 endpoint. Most faults hit three nodes at once.

| Faults, in each run | |
|---|---|
| Power loss | 3 nodes; 3 with slow disks; 3 that had been cut off; all coordinators and etcd; all 23 machines |
| Processes | Killed; killed 8 times in a row; restarted; frozen for 36 s; frozen for 0.7 s of each second |
| Network, 33 to 36 s each | Isolated; mute; deaf; cut off from 6 other nodes; cut off from all nodes, but not from clients |
| Bad links | 10% loss, with delay and jitter, for 25 s |
| Disks | Slow, at 20 to 100 operations a second; old; empty, twice |
| Beyond the promises | Only 11 nodes up; 5 given up, and back after 30 s |
| S3 endpoints | Killed or frozen, over 40 times |

The first run's splits nearly ceased after two minutes, so the second split at 1.5 MiB instead of 4. It also had slow
disks during a partition and up to the blackout, from which three nodes came back with old disks.

| | First | Second |
|---|---|---|
| Entries | 567,284 | 515,613 |
| Backups; derivations | 3,401; 5,465 | 2,928; 4,979 |
| Bases that were collected after a derivation | 109 | 87 |
| Nights of a disk | 255 | 240 |
| Splits; epochs | 51; 213 | 193; 207 |
| Longest wait outside the excuses: a read; a write or lookup | 4.7 s; 13.4 s | 4.7 s; 17.6 s |
| Blocks read at the end | 82,313 | 73,625 |
| Offences | `Collected`, which was our mistake | **None** |

**The one offence.** The grid held 582 blocks more than the roots reached. We had meant to put the disk's key under the
prefix whose trees the final read counts, and took that prefix from the wrong keys. With the disk's backups deleted and
collected, the same grid held exactly 82,313.

One restore of the disk failed in the first run, just after the five nodes were given up, for a block of a supernode
that had lost its holders. In each run, a night of that time read the whole disk, as [disks.md](../docs/disks.md) says.

## Seen, but no broken promise

- With five nodes dead, `node forget` said in both runs that some blocks had "at worst only 0 of 12" fragments. The
  status said 7, which is the least that five can leave.
- A gateway that is cut off from the other nodes takes 6 s to refuse a listing. The wait of 17.6 s was that of a client
  which tried all three in turn.
- Twice in the second run, three nodes were cut off and the status showed a supernode with 8 fragments, for up to 7 s.
  Once a slot had been behind just before, which P1 counts as a fourth loss. The other time two more nodes had slow
  disks, which we take to be the cause. No read waited longer for it.
- The status was often `degraded` for a few seconds between faults, and once before the first with only 11 fragments.

## Again, after the last changes

The disks' journal then came to keep appends in memory for longer, and a term's end to be chosen differently. So we
repeated the second run on 182b6408, with the same faults, times and seed, once. We also ran all 28 faults of `run` on
one machine, for 480 s, with seed 124.

| | Separate machines | One machine |
|---|---|---|
| Entries | 519,720 | 389,825 |
| Backups; derivations | 3,038; 4,826 | 2,236; 3,042 |
| Backups that failed | 3 | 0 |
| Nights of a disk | 234 | |
| Splits; epochs | 196; 191 | 103; 104 |
| Longest wait outside the excuses: a read; a write or lookup | 4.7 s; 13.1 s | 3.1 s; 3.4 s |
| Blocks read at the end | 75,250 | 66,228 |
| Offences | **None** | **None** |

**The three backups that failed** did so at one moment, with "the receipts have expired". Three nodes were cut off and two
more had slow disks, so some writes and renewals waited for 13 s, while two of the run's short epochs passed. The client
then sought its blocks again, and some were no longer hits. That breaks no promise, but the second run had no such
failure in a wait of 12.1 s there. One run of each cannot tell whether that is chance.

**Two changed tests were a little less strict than before,** and both are mended.

| Change | What it let through | Mended by |
|---|---|---|
| 663f517c: a request that is called never applied must have no effect | Such a request left the history even if it had been acknowledged. So a deletion that was acknowledged and then forgotten passed. | 94f1d1fb |
| 22dfb471: the client's random nights also read files | They took the place of half of the plain nights that read a stream. | c5cc9be4 |

Both records also pass the mended checker.
