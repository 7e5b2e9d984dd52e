# 1660. Listing a prefix without asking every node

**Problem.** A listing cost two calls to every node, and every client's `expire` makes one. [1001](bugs/1001-where-keys-lie.md) planned an index of
names in the supernodes. This entry overturns that.

| Option | Against |
|---|---|
| 1001's index, written before a key's first root | A commit would wait for a second supernode, where now only a key's own must be up. It needs a record, a migration and a protocol for removal. |
| Leaders tell the coordinator before each new key, under a lease | Commits wait for the lease to end when the coordinator is gone, and the answer rests on clocks. |
| Listings share one broadcast, as commits share a roll call | 50,000 clients make under two listings a second. There is nothing to share. |
| **The coordinator caches each supernode's names, and heartbeats prove them fresh** | A listing waits for the next heartbeats: 0.2 to 0.5 s. |

The last stores nothing, touches no write, and falls back on asking everybody. A supernode is skipped only on the evidence that a roll call takes: its
leader's report, and nine owners that know of no later map, all asked for after the request. `ls`, `expire` and `backup` use it on over 32 nodes. S3's listings
do not, since a client that walks a thousand folders would wait a thousand times.

I first meant to detect a change by a sum of the keys' hashes. A tenant could cancel another's new key out of that, so it is a counter in the leader's memory.

Calls are counted in the simulator only (`tools/sim/tests/large.rs`). The coordinator's memory at 50,000 clients of 30 dated keys is an estimated 100 MB.

## Three costs of keys

| | Before | After | Cure |
|---|--:|--:|---|
| Memory for a key with one version | 3,600 bytes at 128ae735 | 776 | The first version lies outside the tree, and all share one copy of the key. |
| An emptied bucket of 50,000 keys, against after `gc` | Over 3 times as slow | 5.2 ms against 2.6, on a busy machine | Emptied keys have a table of their own. |
| Ten times the versions of one key, through S3 | Over 30 times as long | 9 times | A page asks only for the versions before its marker. |

**The aim of 500 bytes is missed.** By the types' sizes, the root itself is about 350, and the half-empty nodes of the keys' tree 250. Going further means keeping roots encoded.
