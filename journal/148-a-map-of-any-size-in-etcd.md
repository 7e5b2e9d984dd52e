# A map of any size in etcd

*2027-01-05*

## The problem

The map was one etcd value, written whole at each change. For 1,000 nodes and 16,384 supernodes that is 1.05 MB, and by
default etcd refuses a request of over 1.5 MiB. So somewhere in the next doubling of the supernodes, the coordinator
would have drafted a map that etcd refuses, and retried it for ever, with every failover waiting behind it.

We had listed two harms: that limit, and the cost of the writes. Only the first is real. Three members on one busy
machine, the median and the worst of 21:

| The value | A swap | A read |
|---|---|---|
| 184 kB, as for 240 nodes and 4,096 supernodes | 4 ms, 9 ms | 2 ms, 3 ms |
| 1.05 MB | 16 ms, 45 ms | 3 ms, 5 ms |
| 2.1 MB | 21 ms, 37 ms | 5 ms, 23 ms |
| 8 MB | 78 ms, 97 ms | 17 ms, 38 ms |

## Options

1. *Tell operators to raise `--max-request-bytes`.* They would find out on the night of the split.
2. *A snapshot, and a log of deltas behind one compare-and-swap.* Each write would be as small as its change. But the
   snapshot still has to be cut, and the coordinator would gain a second way to read a map, with the cleaning up of old
   snapshots. It would save some tens of milliseconds, in a step that takes 250 at that size.
3. *Cut a large value into parts, inside the etcd client.* Chosen, and the only one built. The coordinator, the simulator
   and the embedded registry know nothing of it, and a value of up to 1 MiB is stored as before.

## Why R5 still has its compare-and-swap

The parts are written first, under the value's hash. One transaction then changes the key, records that hash beside it,
and deletes all other parts. Every step is conditional on the key's revision, so once the key has changed, no late or
repeated request can touch its parts. A reader gets the key and the hash, and then those parts at the same revision. What
a failed swap leaves is deleted by the next that succeeds.

## What failed

The first version (14ef8161, which the table is of) recorded no hash. A reader fetched all parts in one request, and
ignored those that were newer than the key. A review showed that failed swaps then made every read longer: after 80 of
8 MiB, reads timed out, and with no read there is no swap to clean up. A copy of the keys into another etcd would also
have cut the map short, since it does not keep revisions.

## Left open

etcd's history still takes the whole map for each change. Its usual quota of 2 GiB holds 2,000 maps of 1 MB, so a grid
of that size should have etcd compact every minute, not every five. (Since [365](bugs/365-full-etcd-stops-the-coordinators-in-silence.md),
the coordinator compacts by itself.)
