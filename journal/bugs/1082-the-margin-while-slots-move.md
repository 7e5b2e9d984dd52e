# 1082. The margin while slots move

**How it showed.** Four nodes were added to a healthy, idle grid with a small budget, and `status` said that it might lose under three
nodes, with every node up. An operator who goes by the margin could restart nothing for as long as the grid grew.

**Cause.** For the log, a slot that had changed owner counted only once a survey had seen the new owner join. A term has no survey at
first, and its first is taken before the peers join and may stand for as long as a fill lasts. The previous owner had the log all
along, and counted for nothing, since the map did not say under which mount it had been proven ([162](162-margin-trusts-an-old-disk.md)).

| Option | Why not |
|---|---|
| Count every owner of an open term | It leaves the time before a term opens, which is seconds in a large grid |
| Have `status` wait for the surveys | The metrics come from heartbeats, and a growing grid always has a young term |
| The leader hands its survey to the next | It is lost whenever the leader changes |
| **The map keeps the mount that the slot came from** | Chosen |

**Fix.** `Slot::moved_from` is set if the last owner was proven, and is dropped when either mount changes. The slot then counts, and
is lost with either of the two nodes, hosts or racks: old data is on one, and new data on the other. Such a slot no longer makes the
map suspect a loss either.

**Tests.** In `tools/sim/tests/status.rs`, the margin is 3 at every 5 ms of a growth, and is compared with the disks each time. It
falls when either disk restarts. On real processes, it was under 3 for 0.0 s of 25.

**Cost.** One more state of a slot, and a variant in the map's format. While a term has no survey, a slot that moves between racks
counts against both, so that figure can be one too low.
