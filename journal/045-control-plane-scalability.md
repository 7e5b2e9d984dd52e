# Scalability of the control plane to 1,000 nodes

*2027-01-04*

> **Partly overturned.** A node no longer takes any map that is newer, but only one that descends from its own
> ([072](072-registry-rollback-and-split-brain.md)). A map of over 1 MiB takes several keys
> ([148](148-a-map-of-any-size-in-etcd.md)).

The grid had never had more than 64 nodes. `gridvault-sim --seed 1 --nodes N` (a126d9d) takes one grid through a night,
a death, growth by a sixth and collection, and counts the calls and bytes of each kind. It showed what follows. "Before"
is a126d9d and "after" is bd8a665, both with seed 1; the counts are exact, since the simulator is deterministic.

| | Before | After |
|---|---|---|
| 240 nodes: maps and heartbeats while one node dies and is repaired | 224 MB | 13 MB |
| The same while 40 join and two fail | 1,658 MB | 148 MB |
| Pulls in one `gc` with an audit | 157,077 | 2,240 |
| 1,000 nodes: maps and heartbeats while one node dies and is repaired | 3,666 MB | 45 MB |

## Maps travel as amendments

Every change sent the whole map to every node, and every disk wrote it. Now both get only the nodes and supernodes that
differ. We thought of a difference of bytes (zstd with the old map as its dictionary), which needs no knowledge of the
map, but then each node decodes a whole map at each change. Only the amendments were built.

**R8 still holds.** An amendment names the version that it fits, and a node still takes only a result that is newer. A
version is not enough, though: a registry that is restored from a backup can give one number to two maps. A whole map
used to wash that out at the next change, and amendments would carry it on for ever. So each map has a random stamp, and
an amendment that does not fit is followed by a whole map. On disk, the file is a map and its amendments, written
through the journal. If any frame has rotted the disk has *no* map, as before, and not an older one: a rebuild of the
registry counts a disk with a map as a witness, and that map must not be older than its promises.

We expected the bytes to be the cost. With them gone, the simulator was no faster (78 s, then 84 s): nearly half of its
time went into copying and comparing maps. So the two tables of the map are now persistent trees, and a change costs a
node what it touches.

A story caught an old fault by luck. A map that was sent just as its node lost power kept all later ones waiting for
10 s, though the node was back at once. Amendments are small, so they wait 0.7 s.

## The registry stays one key

We meant to spread the map over many keys. But it is mostly the same few thousand disks named again and again, and zstd
takes it to a sixth. At level 1 that failed us for 4,000 disks (3.8 MB, against 0.8 at level 3): see
[scale.md](../docs/scale.md). One key is one compare-and-swap, on which R5 rests, so it stays.

## Nodes pass maps on

If the last coordinator died when it had told only some nodes of a handover, that supernode stalled until one came back.
A node that has not been probed for a second now asks two others, four times a second, for a newer map. Only committed
maps exist on nodes, so this is one more way of delivering them, and no rule is touched. It also keeps a gateway that is
cut off from the coordinators alone from handing out stale receipts.

It found a bug at once, in 4 of 150 seeds. A forgotten node could now learn a map in which it had no disks, took its
chains for swept under that map, and kept them after it was let in again.

## A round pulls only from senders

Each supernode pulled from every supernode that had sent anything to anyone, and each step named all of those for all
levels. With 4,096 supernodes that is 17 million pulls a level. Now:

- A leader replies with a *region* that holds all that it sent to: at most 256 prefixes, drawn too large if need be. The
  coordinator turns these round, and gives each supernode the region of its own senders.
- One pull asks a node for all its leaders, so a full level costs supernodes times nodes: a million pulls, or 4,000 a
  node.

**R18 still holds.** What is sent is as before. A region may be too large and never too small, and pulling from a
supernode that sent nothing adds nothing. Regions are of addresses, not of supernodes, so a split changes none of them.

One failure used to have all leaders asked again, and twelve in a row began the round anew. In a large grid that is
growing some term is always changing, so now each leader is asked until it answers, and an answer stands for the
children of a split too. A new leader is sent the step at once, so that it replays its part. Listings had the same flaw,
and got the same cure. They also asked each supernode for a whole page, and now ask for twice its share, and again only
where that was too little.

## At rest

The coordinator looked at every slot ten times a second. Now it does so only for 8 s after news, and otherwise once a
second. After 20 s without a client it probes twice a second rather than five times, which can add 0.3 s to a failover
that no backup is waiting for. A leader whose chain has not moved surveys every 30 s, not every 5. After a new map the
coordinator rests 150 µs for each node, so that what happens together goes into one map.

On 240 idle processes, a node went from 2.7 to 1.3 ms of CPU a second and the coordinator from 160 to 65 (f8a62e8 and
ba7a5ea, one sample each on a busy machine, and the second with TLS). In the simulator, idle calls fell from 7.5 to 2.4
a node and second.

## What still grows

Growing 1,000 nodes by a sixth sends 2.3 GB of amendments, since a supernode is sent whole, and twice over while it is
handed over. The pulls above are few because the simulator's backups are small; full levels were seen only [on real
machines](044-adaptive-timeouts.md).
