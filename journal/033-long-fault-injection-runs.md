# Long fault injection runs on separate machines

*2027-01-04*

[The first hour](019-fault-injection.md) on separate machines had no verdict: the checker had not finished after 13
minutes, and the record was lost with the machines. So we ran it again, on f8a62e8, and mended the checker meanwhile.

## The run

24 nodes in 4 racks, 2 more that joined, 3 with etcd and a coordinator, all of one core; and `load --teams 2` for 3,680 s on a
machine that was spared. Epochs were 3 s. This commit has neither TLS nor the later write path, so the check was [repeated](#the-last-code), for less than an hour.

There were about 100 faults: real power loss on single nodes, on 3 at once (6 times) and on all 29 machines at once (6 times);
kills and freezes; full, partial and one-way partitions; delay, loss, reordering and duplicates; slow, full, empty, old and
rotten disks, each also on 3 nodes at once; clock jumps of an hour and a year; no etcd quorum; no coordinator; 2 nodes added
and 2 drained. Only the whole grid's power losses were given as excuses. For about 280 s, after the 38th minute, we were late and
there was no fault. Twice a disk was spared, since the grid was no longer healthy when its turn came.

**Every promise was kept,** by the new checker and by the old one.

| Entries | Root writes | Backups | Epochs | Splits | Roots and blocks read at the end |
|---|---|---|---|---|---|
| 3,027,200 | 150,552 | 14,543 | 723 | 35 | 17,690 and 448,313, which is all that the grid held |

Three more backups ended with expired receipts, which a hold of 3 s allows. No process crashed or panicked, as far as we can
tell: at the end two machines gave I/O errors on their system disks, so their logs could not be read.

## The checker

| Entries | Old | New |
|---|---|---|
| 957,783 | 5.4 s | 4.5 s |
| 1,699,548 | 12.7 s | 8.8 s |
| 2,562,614 | 34.1 s | 14.6 s |
| The same, with one stale root planted near the end; both name its line | 27.9 s | 12.1 s |
| 3,027,200 | 37.5 s | 20.7 s |

These are CPU seconds, of one run each. Two things grew faster than the record:

- For each version it looked through all of the key's requests for the first deletion. That is now one pass.
- The search could add a version before a lower one, and found out only when the lower one's call ended. With 48 writes that
  overlap and are answered in reverse, it gave up on a sound record. Versions only rise, so now it tries no other order.

Its limit on dead ends no longer counts the steps themselves. A new test compares the search with its plain definition on
200,000 random histories, and every planted record is rejected as before.

**We did not reproduce the 13 minutes.** The old checker was about three to five times slower on that day's smaller records
too, and those two faults explain some of the rest. We feared that a real violation had sent the search back through the whole
history, but the planted one cost it nothing. That lost hour stays without a verdict.

The final read took 135 s of the 180 that it is given. A faster grid leaves more roots, so there are now more readers for them.

## New promises

Conditions and locks are part of the same exact search, as a key's state is still a function of which steps were taken. A
conflict could be caused by a version that nobody ever saw. So conditional writers have a key to themselves, on which such a
version stops everybody until it is seen. What a token may not do is left out of a key's history: if it has any effect, no
order explains the record. The new stories were added to the old ones, so a seed's clients are not quite those of before.

Runs on one machine, with all kinds of fault and a load average of 20 to 150 from other work:

| Seed | Seconds | With | Entries | Faults | Found |
|---|---|---|---|---|---|
| 1 | 70 | conditions, locks | 39,053 | 10 | Nothing |
| 2 | 60 | and TLS, roles, domains | 6,109 | 6 | Nothing |
| 1 | 12 | the same; `load` alone, on 24 nodes | 9,119 | 0 | Nothing |
| 3 | 240 | and claims, `--regroup-after 0s`, on 15d16e5 | 75,075 | 23 | Nothing |
| 4 | 240 | the same, on cf1969e | 94,067 | 18 | Nothing |

No build that is broken on purpose has been tried against the new promises; only planted records have.

## What Python found

The first run of [the example](../examples/python/tree.py) got every error as `UNKNOWN`. A gateway ended an error's reply with an
empty data frame, which our own client forgives and gRPC's C library does not, so such clients would have retried what
was final. bd8a665 mended it, and `scripts/python-example` is in CI.

## The last code

The check was repeated with TLS and tokens, on the same layout of machines, with the same load, and with no change to the
checker. Two fixes landed meanwhile, so there were three runs, each on a fresh grid, and **only the last is complete.**

| Commit | Seconds | Entries | Faults | Epochs | Splits | Found |
|---|---|---|---|---|---|---|
| 2896efa | 601 | 610,974 | 19 | 136 | 0 | Nothing, but it was cut short and had no final read |
| 7fea89d | 436 | 427,466 | 13 | 100 | 23 | The same; it ended before its power losses on 3 nodes and on all |
| **8b60e8b** | 590 | 590,395 | 16 | 149 | 37 | **Every promise was kept** |

The checker rejects the first two records as incomplete, and for nothing else. Since the first run had no split, the others
had `--split-at 4MiB` in place of 12. No process crashed or panicked in any of them.

The last run had real power loss on single nodes, on a coordinator's machine, on 3 nodes at once and on all 29 machines; a
kill; 3 nodes frozen for 35 s; a one-way and a two-way partition of 3; a slow disk; 3 empty, 2 old and 3 rotten disks; no
coordinator; the coordinators' clocks set back a year; and a node that joined. Only the 10.5 s without any power were given as
an excuse. It made 40,646 root writes, 3,637 backups and 10,603 trespasses, and at the end read 4,931 roots and 111,046
blocks, which is all that the grid held. One more backup failed in a way that the checker allows.

Disks are harmed only while the grid says that it is healthy. So a third old disk was spared, and the rot was done by hand
77 s late, which put it just before both great power losses; the scrub followed them. **This is ten minutes, not an hour:** the
last code has met no full disk, lossy link, lost etcd quorum or drain on separate machines.

One oddity breaks no promise. While 3 nodes could hear but not be heard, the status said `unavailable` several times, for about
a second each, though no more than 3 were affected.

### The simulator's seeds

| Commit | Seeds | Failed |
|---|---|---|
| 2896efa | 20000..28000, 1020000..1022000 | **23514** |
| 7fea89d | the same | **23514** |
| 8b60e8b | the same | none |
| 8b60e8b | 28000..36000, 1022000..1024000, which are new | none |

Seed 23514 was a real bug: repair never ended, and the grid stayed degraded, with no node to spare, for the 280 s after
its storm. Fills waited for a former holder that was dead, and starved one another. 8b60e8b mends that and adds a story.

On 7fea89d each of the 16 shares of seeds took exactly as many virtual seconds as on 2896efa. So the storms seem not to reach
what that commit changed, which is general stalls and overload, and are no evidence for it.

## After witnesses, relays and the new read path

The same layout, load and limits, with `--split-at 4MiB`. Only the whole grid's power losses were given as excuses.

| Commit | Seconds | Entries | Faults | Epochs | Splits | Found |
|---|---|---|---|---|---|---|
| 0762ccd | 1,790 | 1,442,778 | 57 | 383 | 95 | **`Served` was broken:** a write waited 36 s |
| 02cd9dc | 350 | 296,899 | | | | Nothing, but it was cut short for the fix and had no final read |
| **2db4eb5** | 790 | 650,741 | 24 | 182 | 31 | **Every promise was kept** |

**The failure.** Three nodes were delayed by 600 ms for 25 s, soon after another had joined. One supernode replaced three slow
peers and then took no write for 34 s, well past the fault's end, until a move happened to end its term. Nothing was lost or wrong.
Writers were waiting for [the reconciler's chores](010-repair-and-safe-deletion.md); 2db4eb5 mends that and adds a story. Its run
repeated the plan that had failed and then that fault three more times, and no write waited over 6.8 s. The unmended 02cd9dc also
came through that fault once, on a young grid, so the story is better evidence for the fix than this pass is.

The first run had every kind of fault that the hour had. The last had power loss on one node, on 3 and on all; kills, freezes, and
partitions in one and both directions; slow, empty, old and rotten disks; no etcd quorum; a clock jump; and 2 joins. It had no full
disk, lossy link or drain. No process crashed in these three. bc01cbb, which changes only the rebuild of a registry, did not run on
separate machines, and **no run here loses the registry.**

On one busy machine, with `run`:

| Commit | Nodes | Seed | Seconds | Entries | Faults | Found |
|---|---|---|---|---|---|---|
| 177b4c0 | 16 | 401 | 480 | 212,724 | 51 | Only that two frozen etcd members died of SIGHUP, as the shell that began the run ended |
| 177b4c0 | 84 | 402 | 300 | 108,273 | 32 | Nothing |
| 0762ccd | 84 | 403 | 480 | 245,301 | 59 | Nothing |
| 0762ccd | 16 | 404 | 480 | 255,591 | 43 | Nothing |
| 02cd9dc | 84 | 405 | 480 | 186,502 | 49 | Nothing |
| 2db4eb5 | 84 | 406 | 480 | 211,070 | 63 | Nothing |
| bc01cbb | 16 | 407 | 330 | 192,382 | 45 | Nothing |

The load's streams are short. So on 0762ccd a stream of 520 MiB was also put 34 times and got 130 times, through files, pipes and
ranges, while 3 of 16 nodes at a time were killed or frozen. Every byte was right.

Two things break no rule of the checker, and are not mended:

- **Reads waited up to 26 s during partitions** (20 s on 2db4eb5). A gateway that is cut off from its peers but not from its
  clients can hold a read for 10 s, so such a caller never reaches the six gateways that `Served` asks for.
- With 2 nodes cut off from 5 others and a third down, the status said `unavailable`, with 283 lost blocks, for 16 s. None was lost.

| Commit | Seeds | Failed |
|---|---|---|
| 177b4c0 | 40000..42000, 1040000..1041000 | none |
| 0762ccd | 42000..50000, 1041000..1043000, 2040000..2041000 | none |
| 2db4eb5 | the same | **47911, 1041268** |
| bc01cbb | the same | none |

Both seeds lose the registry, log that the grid changed during its rebuild, and never heal. That fits what bc01cbb mends.
