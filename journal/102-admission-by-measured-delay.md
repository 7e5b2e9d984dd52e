# Admission control by measured delay

*2027-01-05*

> **Partly overturned.** The journal is no longer paced ([135](135-flushing-hundreds-of-files.md)), and tokens share a
> window by their recent usage ([136](136-fair-shares-for-a-lone-client.md)).

## The problem

Nothing limited how much work the grid took on. A gateway held large writes back for half a second at most
([043](043-gateway-write-throttling.md)), so queues grew until timeouts fired, and each timeout sent a payload again. In
the simulator, at four times the load that 16 nodes short of CPU could take, the rate fell from 63 to 6 MB/s, 204 terms
ended, 220 backups failed and bytes were sent 4 times. One token could also fill a supernode's log, and so stall all
others for 12 s ([081](081-denial-of-service-through-locks.md)).

## The signal

Vegas and BBR compare the delay with the least that they have seen. A grid that is busy all night never shows that, and
a rationed cloud volume shows one that is far too good. CoDel's fixed target fits either an SSD or a hard disk.
CockroachDB watches each resource by itself, which here would have been one estimator each for cores, links and disks.
None of these was built. As in Swift, the target depends on the window: window × delay is held at a constant.

With the first client, which scattered every write, 8 MiB·s was used. With bundles, in the simulator:

| Constant; smallest window | Short of CPU: capacity; at four times the load, MB/s | Hard disks | Slowest small backup, CPU; disks |
|---|---|---|---|
| 8 MiB·s; 4 MiB | 54; 49 | 73; 64 | 6.3 s; 5.5 s |
| 4 MiB·s; 4 MiB (kept) | 56; 51 | 72; 63 | 6.1 s; 5.4 s |
| 4 MiB·s; 2 MiB | 55; 43 | 71; 64 | 5.1 s; 4.6 s |
| 2 MiB·s; 2 MiB | 52; 43 | 70; 62 | 4.1 s; 3.8 s |

## Who admits

| | Short of CPU: capacity; four times the load; and a node killed, MB/s |
|---|---|
| The gateway admits every write (c49ee1a) | 41; 39; 35 |
| The leader admits bundles (3b468cc) | 54; 47; 41 |
| And its window grows with the share that it leads (c358851) | 54; 47; 43 |

The first design was good until writes became bundles. Sixteen gateways then aimed at leaders by chance, so some leaders
had a queue while others were idle. A scattered write is still admitted by its gateway: with tickets from several
leaders, it would hold some while it waited for others.

Fairness began as a search for a token that held less than its share. The dynamic threshold of shared-memory switches
replaced it: a token may take more while it holds less than what is free, or some multiple of that. The same rule shares
a leader's queue and a supernode's log, and needs no count of the tokens.

## On real processes

Sixteen nodes pinned to one core of a **busy** machine, and 200 clients with 3 GiB. One run each.

| | MB/s | Terms ended | Nodes' memory | Slowest small `put` |
|---|---|---|---|---|
| 3f35cf9 | 133 | 12 | 2.7 GiB | 13.6 s |
| Admission at the gateway, before bundles | 143 | 0 | 0.9 GiB | 1.9 s |
| c358851, with 2 GiB | 129 to 153 | 0 | 1.2 to 1.3 GiB | 3.0 to 3.7 s |

With 12,000 clients of 175 KiB each at once, and the nodes on four cores, no backup failed and no term ended. The nodes
took 1.9 GiB together. The clients sent 1.054 times the new compressed bytes, with all their handshakes and queries.

## What went wrong

- **The simulated clients wrote 14 MiB at a time,** because their largest write was not scaled down with their data.
- **The rate at four times the load seemed to be under 90% of the best.** For 7 of its 45 s the clients had sent
  nothing, since a slow source waits for a bundle. With the same clients reading at once it is 100%, and the test now
  takes that.
- **Lowering the priority of the compute threads** did not make the slowest lookups quicker: 2.0 s against 2.3.

## What is left

- On the one shared core the slowest 1% of lookups took 1.7 to 2.4 s, and 3.2 s among the 12,000. A smaller window did
  not mend that. In the simulator they take 0.5 s. Heartbeats and lookups have sockets of their own, but no threads.
- One client with a token of its own, against 144 with another, gets a twelfth of the grid and not half. It has only
  36 MiB in flight, and a write takes seconds.
- A small backup on a saturated grid takes seconds, since each of its three commits shares a batch with bulk writes.
- The pacing of the journal was not measured apart, nor on a real slow disk.
