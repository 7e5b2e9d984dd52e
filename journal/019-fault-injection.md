# Fault injection and linearizability checking on real processes

*2027-01-04*

The simulator was written by those who wrote the system, and stops short of real sockets, threads and files. So the
promises are also [checked from outside](../docs/promises.md), by code written from the documents and the API alone.

## Choices

- **Record first, judge later.** A record can be judged again by a better checker, and comes from many machines as
  easily as from one. The client library runs over a recording gateway, so its calls are judged too.
- **An exact search for roots,** not a few rules about stale reads. Versions make it cheap: which are live depends only
  on which steps have been taken.
- **Epochs are inferred from receipts.** A gateway's epoch may be stale. The receipt for a block that nobody had sent
  before shows that some supernode was still in that epoch afterwards, and so which older receipts still had to hold.
- **A network namespace for each process,** rather than a proxy for each link, so that packets are lost as they really
  are and the daemons run unchanged. The price is root. This kernel has no netem, so in every run below `delay` was a
  2 Mbit/s link with a queue, and the netem path is untried.
- **`eleven` came later.** Killing and wiping three nodes would show an acknowledgement at 11 peers only by luck.
  Leaving 11 nodes makes every acknowledgement a violation. Runs 1 and 2 are from before it, when seeds meant other faults.

## Every run

On one machine of 32 cores, with a load average of 50 to 200 from other work, which held the clients to a few hundred
calls a second. Entries are lines of the record, nearly all of them calls. Faults are lines of `faults.txt`.

| Run | Commit | Seed | Seconds | Kinds | Entries | Faults | Epochs | Splits | Found |
|---|---|---|---|---|---|---|---|---|---|
| 1 | b633291 | 1 | 100 | all | 32,716 | 14 | 31 | 5 | Nothing |
| 2 | b633291 | 2 | 240 | all | 64,225 | 38 | 51 | 9 | Nothing |
| 3 | 2470fc0 | 3 | 240 | all | 71,081 | 20 | 40 | 24 | **Writes stalled for 39 s** |
| 4 | 2470fc0 | 4 | 240 | all | 83,654 | 20 | 54 | 16 | Nothing |
| 5 | fba4b8b | 1 | 40 | eleven, kill, empty, freeze | 20,377 | 8 | 18 | 4 | Nothing |
| 6 | fba4b8b | 6 | 240 | all on disks, restart, blackout, partition, add, drain | 105,576 | 34 | 53 | 26 | Nothing |
| 7 | fba4b8b | 1 | 25 | `load` and `check` on `local up`; 3 killed by hand | 33,190 | 1 | 16 | 4 | Nothing |
| 8 | fba4b8b | 8 | 200 | all | 83,563 | 26 | 41 | 25 | Nothing |
| 9 | fba4b8b | 1 | 40 | those of `cargo test`, without root | 15,835 | 9 | 17 | 1 | Nothing |
| 10 | fba4b8b | 1 | 40 | all, in a debug build | 13,826 | 4 | 13 | 2 | Nothing |
| 11 | dd9a5e5 | 3 | 240 | all | 83,630 | 23 | 38 | 33 | Nothing |
| 12 | dd9a5e5 | 11 | 220 | quorum, headless, add, drain, eleven | 92,849 | 28 | 24 | 36 | Nothing |
| 13 | dd9a5e5 | 1 | 40 | those of `cargo test` | 23,114 | 5 | 18 | 5 | Nothing |

Run 10 was the first short run of `cargo test`. It passed without killing a node, so that test now names its faults.
Somebody else checked that edit. It followed no failure, and left the seed, the time and the checker alone. But it is a
trade, not a superset: `cargo test` now draws from 7 kinds of 22, and the rest (rot, full disks, blackouts, a lost etcd
quorum and more) meet real processes only in runs by hand. Nor did anything check its purpose, so the test now fails if
no node was killed.

## What run 3 found

"Without a coordinator, reads and writes go on." With all 16 nodes up and the status healthy, two etcd members were
frozen for 35 s. Writes and lookups on some supernodes stalled until they were thawed. No data was lost.

The coordinator had begun to end two terms 80 ms earlier, only to move their leaders. A term was fenced before its
successor was recorded, so a registry that failed in between left it fenced. a187aaf records the successor first. The
checker was not changed. Run 11 repeats the seed on the fix, but a seed does not repeat a window of milliseconds, so it
and run 12 are weak evidence by themselves.

## Builds that are broken on purpose

Each is a patch from `scripts/mutations`, applied unread to fba4b8b and run once, with seed 1 and with faults chosen from
the patch's name. All five that were run were caught. The other patches were not run.

| Patch | Seconds | Kinds | Entries | Faults | Rules broken, and how often |
|---|---|---|---|---|---|
| acknowledge-at-eleven | 40 | eleven, kill, empty, freeze | 14,396 | 8 | `Twelve` 2, `Heals` 1 |
| kill-one-epoch-after-condemning | 90 | kill, freeze | 32,465 | 13 | `Kept` 2, `Whole` 2, `Heals` 1 |
| look-up-without-confirming | 90 | partition, freeze, one-way | 36,662 | 12 | `Roots` 2 |
| reads-need-a-leader | 90 | kill, headless, isolate | 23,435 | 10 | `Served` 5 |
| end-at-shortest-log | 90 | old, blackout, restart | 27,356 | 21 | `Kept` 119, `Whole` 36, `Roots` 85, `Heals` 1 |

These had 40 or 60 s to heal, not 180. The first stayed degraded for a reason that was not found; run 5 is the same run
on a sound build, and healed. Both blocks that the second lost were under roots of clients that use their receipts late.
Three of the five were caught only twice each, so a short run that passes says little about rare races.

## On separate machines

24 nodes on a one-core machine each, in 4 racks; 3 more machines with etcd and a coordinator; 2 nodes that join later;
and `load --teams 2` on a machine that was spared. Epochs were 3 s. Power loss drops what was not synced, and struck single
nodes, 3 nodes at once, and the whole grid at once. The other faults were kills, freezes, full and one-way partitions,
delay and loss, slow, full, empty, old and rotten disks (also 3 at once), clock jumps, losing the etcd quorum, freezing all
coordinators, and adding and draining nodes. Only the whole grid's power losses were given to the checker as excuses.

| Commit | Seconds | Entries | Faults | Found |
|---|---|---|---|---|
| 2470fc0 | 500 | 597,771 | 19 | Nothing |
| The sync left out, on purpose | 50 | 79,866 | one power loss of the whole grid | **Caught**: `Kept` 1,989 times, `Roots` 160 |
| d9d8790 without 8dae1a5 | 3,680 | 3,191,961 | 106, with 6 power losses of the whole grid | See below |
| 44e0bfb | 330 | 323,768 | 13, without clock jumps, delay, or slow and full disks | Nothing |

**The hour has no verdict.** The load ran to its end, no process panicked, and the grid ended healthy and settled with 84
supernodes, from 32. The first 1,230 s were judged while it ran (1,289,296 entries), and broke no promise. But `check` took
8 s for the first record, under 40 s for that part, and had not finished the whole after 13 minutes, when the machines had
to be given up. Something in it grows much faster than the record. That must be mended, and the hour run again.
[It has been since.](033-long-fault-injection-runs.md)

In its first half hour three backups ended with expired receipts, which the checker allows with a hold of 3 s. Two came just
after a node had been cut off from the coordinators alone. We take it that its gateway went on handing out stale receipts, and
a client now leaves a gateway at which that happens twice (06e3e9f).
