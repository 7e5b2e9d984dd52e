# Fault injection with S3, retention locks and tokens

*2027-01-04*

[Earlier runs](033-long-fault-injection-runs.md) judged the block API. They said nothing of S3, of holds, of a lock's end,
of revocation, or of a lost registry. The checker now covers those, still from the documents alone, and the check was
repeated on the last code. [promises.md](../docs/promises.md) has the rules, and what they still leave out.

## How S3 is judged

A retry in S3 is a new request, and a plain bucket does not say in which order its writes landed. So the search for
roots does not fit, and there is a second one. A write that was never answered may land at any time, which would double
the search with each. It is tried only just before a step that needs it, and all clients move to new keys every 5 s. A
bucket with versions does say the order, and uses the first search.

Endpoints write blocks that are not in the record. The final read now walks their trees too, so the count of blocks
after collection is still exact. A lock that ends has no place in a key's history, so each try at deleting such a
version is judged by itself, with a second of slack. No old rule, limit or story was changed. Each new rule has planted
records that it rejects; no build that is broken on purpose has been tried.

## The runs

Each was on a fresh grid: 24 nodes and up to 2 that joined, 3 machines with etcd and a coordinator, and 2 with an S3
endpoint, all of one core. The load was `--teams 2`, on a machine that was spared.

| Commit | Seconds | Entries | Found |
|---|---|---|---|
| b923e1f | 600 | 429,699 | **`Objects` was broken,** on 29 keys |
| c126ab2 | 850 | 642,372 | Nothing |
| 2b4ed9a | 505 | 336,507 | No offence, but **a write waited 22 s,** for the whole of a partition |
| 1cce8cf | 777 | 721,136 | Cut short for a failing seed, with no final read; see below |
| **056b79e** | 2,010 | 1,761,326 | **Every promise was kept** |

**A conditional put outlived a deletion.** A `PUT` with `If-Match` and a plain `DELETE` overlapped, both succeeded, and
the object stayed. Had the deletion come first, the put had to fail. It needed no fault: the deletion retired only what
it had looked up. 1aedb97 mends it.

**Writes stopped while 3 nodes were cut off from all the others,** but not from the coordinators. That partition lasted
20 s, which is less than the checker's patience, so it had always passed. Held for 36 s on one machine, it broke
`Served` 29 times. adc3b8f mends it. It is now the fault `estrange`, and the last run held it for 36 s.

**One offence stays unexplained.** The cut record of 1cce8cf has a read, 0.3 s before its end, that no order explains. A
put that is still under way is not yet in a record, and the same offence appears near the end in 2 of 40 cuts of a
record that passes when whole. So it is probably that, but the record was not kept. The last run had the same seeds and
plans.

## The last run

| Faults | How many |
|---|---|
| Power loss: a node; a coordinator's machine; an endpoint's; 3 nodes; all 31 machines | 8; 2; 1; 4; 3 |
| Frozen: a node; 3 nodes, for 35 s; a coordinator | 3; 1; 2 |
| Killed: a node; 3 nodes; all coordinators | 1; 1; 1 |
| Partitions: both ways, whole or partial; one way | 7; 3 |
| Delay, with jitter or with reordering and duplicates; loss | 2; 2 |
| Disks: slow; full; empty; old; rotten. Each kind also hit 3 nodes at once | 2; 2; 1; 1; 2 |
| Clocks that jump by an hour or a year | 5 |
| No quorum in etcd; the whole registry lost, and rebuilt under load | 2; 1 |
| Joins; drains | 2; 2 |
| An S3 endpoint killed; frozen | 69; 36 |

Two more faults drew a node that was off already. The only excuses were the 19 s without any power and, for the ends of
locks, 72 s in which 21 clocks were an hour ahead. No process crashed or panicked.

| Done | |
|---|---|
| Root writes; backups; epochs; splits | 106,185; 8,026; 430; 119 |
| S3 writes: done; refused for their condition; left in doubt | 26,401; 10,489; 2,911 |
| S3 reads; calls on versions | 49,546; 54,782 |
| Deletions that a hold or a short lock had to stop; had to allow | 7,471; 2,145 |
| Revocations; trespasses | 406; 62,173 |
| Roots and blocks read at the end, which is all that the grid held | 12,538 and 256,342 |

Outside the excuses, no read that had to retry waited over 4.9 s, where earlier runs had 26. The longest wait of all was
a lookup's 16.2 s, in a one-way partition. One backup ended with expired receipts, which a postponement of 3 s allows.
The grid settled 44 s after the load's end. No run on separate machines had just 11 nodes up, so `Twelve` was not tried
there. It was on one machine: `run --seed 503 --seconds 100 --faults eleven,estrange,skew,old` kept every promise, with
61,535 entries.

## The simulator's seeds

| Commit | Seeds | Failed |
|---|---|---|
| c126ab2 | 70000..71000, 1070000..1070500, 2070000..2070300 | **70156, 70695** |
| 2b4ed9a | 70000..76000, 1070000..1073000, 2070000..2071000 | **1072743** |
| 1cce8cf | 60000..66000, 1060000..1063000, 2060000..2061000 | **1060952** |
| **056b79e** | the same | none |
| **056b79e** | 80000..86000, 1080000..1083000, 2080000..2081000, which are new | none |

In each of the four, something never finished. They were faults in the rebuild of a registry, which ed10192, 2b3f3c8 and
056b79e mend: see [what fresh seeds found](065-bugs-found-by-new-seeds.md).
