# 1260. Copies on a second grid

## The problem

A version could reach another site only through `get` and `put`. That read all of it, lost its date and its lock, and did
not work for a directory. [1263](1263-filling-a-long-link.md) has the measurements of what took its place.

## Decisions

**Addresses stay.** New ones would change every pointer block and break every seal. So the target's domain takes the
source's salt. A write could have named its salt, in every request and message. Instead a leader tries its domain's salts
in turn, its own first. That costs a copy one more hash for each earlier salt, and changes no write. It also means that the
grid cannot notice a tree of mixed salts, so a backup that reuses stored subtrees must state their salt
(`PutOptions::salt`). A salt is never taken away, since the index has one entry for an address, with one domain. The price:
after `domain rm`, that grid can hold no copies of the same backups again.

**The order of versions.** A late copy takes the next number, but must not be the newest.

| Option | Verdict |
|---|---|
| Order all versions by date | No. One wrong clock would reorder a key that has no copies. |
| Give every root a rank that only rises | No. An old root would get one rank from a log and another from a checkpoint, and a date far ahead would be inherited for ever. |
| A late copy records the version that it is behind | Chosen. Every other root is ordered as before. |

`Deletion::Through` had to take late copies along, or `rm` would have uncovered one.

**What the target has deleted.** A high-water mark for each key would be small, but would refuse an old version that comes
late. So a deleted copy leaves a tombstone, up to 16 MiB in a supernode. A grid's own versions leave none, so that a sync
back undoes a thief's deletions.

**Finding what is missing.** The first version listed everything at both grids, at some 200 bytes a version. A cursor would
have needed state, and trust in clocks. Now each grid sums its ids by the day on which they began, and only days that
differ are listed. Locks have a sum of their own, with their least and greatest end, since a target that locks for longer
would otherwise differ on every day. Leaders still scan their roots for this, in memory.

## What went wrong

- **A replaced version's copy was deleted although its successor had been refused,** for the target's quota. The key then
  had no copy at all. No deletion follows now in a run in which anything has failed.
- **The guard that I added with that was too strict.** It wanted the source's newest version to be at the target, which it
  never is if it came from there and has been deleted there. Seed 47 of the runs with two grids found it, and passes on the
  same commit with the cure alone.
- **I had assumed that the order lay in the grid and in retention.** But the released `expire` sorts by number, and deleted
  the newest version; such a client is now refused that listing. S3's listing of versions went by number too, and an
  object that had been written alone was taken to be alone still. That now costs an overwrite one more call.

## What it costs

A root takes about 8 more bytes in a checkpoint. In a domain that holds copies, a backup makes one more call, to learn its
base's salt before it hashes anything. S3 always writes with the domain's own salt, and so shares nothing with copies.
