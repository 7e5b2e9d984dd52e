# A grid has one level, and writes nothing else

## The problem

Every release stopped the whole grid and converted its disks for good, so nobody could try one. Messages bore one exact
version, and postcard is positional. Logs already held decisions ([3400](3400-the-log-holds-decisions.md)). What was
missing was a way for a new program to behave as the old one, and a safe moment at which to stop doing so.

## What was built

The map has a `level`, which is also the number of the disk format and of the peer protocol: 12. A program speaks two levels.

| What | Goes by | An old program that meets the new level |
|---|---|---|
| A map | Its own first byte | Takes none. A coordinator ends, and rebuilds nothing. |
| A message | Its kind. The sender picks that by its map. | Refuses it |
| A disk | Its identity, raised before the first such map is saved | Does not mount it |
| A log and its checkpoints | `Record::Level` | Never meets one, since the disk is marked first |

The last row is where data could be lost. A log that does not decode counts as rotten and is dropped, so twelve nodes that
went back a moment too late would each have dropped theirs.

## The choices

| Choice | Options | Taken, and why |
|---|---|---|
| When a log takes the level | With the next term, which would then carry a level. Or the leader asks its 12 peers, and writes a record. | The record. A level in each term changes `Supernode`, which three old layouts share, and needs a handover of every supernode. The leader must see that its term is current in the raised map, so that every later term is named only by such maps. |
| Whether a batch says its level | In each `Append`; or asked once before | Once. A peer that lacks the map would otherwise stall writes. `Adopt` does carry it: an old copy of a disk can be fenced for the term, and copy its end. |
| A request's first byte | The level of the sender's map; or that which added the kind | The kind's. Encoding needs no state, and there is no moment at which sender and receiver must agree. |
| A member that is down | Finish without it; or refuse | Refuse, and name it. `node forget` gets past that. One that returns with the old program is told so when it registers, and ends. |
| Standby coordinators | A key for each in the registry; or ask them | A gateway asks those of its configuration. Nothing is stored, and nothing expires. |
| S3 endpoints | In the map; or in the coordinators' memory | In memory, for 35 s after each announcement. They keep records in roots, so they count. But they come and go, and nobody should have to forget one. |
| A late copy of `--finish` | Check again; or a ticket | Both. Without the ticket, a command that its operator had seen fail could end the way back a minute later. |
| Token numbers, and what full tables drop | Logged decisions; or rules of the level | Rules of the level. Old logs need the replayed form for good, so a decision would be a second copy of each. An eviction would also make every leader foresee five more tables within a batch. `State` cannot see the program, only its own level. |

A new grid begins at the highest level that all its founders speak. A rebuild takes the highest level of the branches that it
merges.

## What is accepted

- A node that goes back between the last check and the raise has a new mount, and can save no later map. So it counts as down.
- If the registry is lost when fewer than four nodes have saved the raised map, the rebuilt one may have the old level. No log has taken
  the new one then, and `--finish` has not succeeded. But those nodes' disks refuse the old program.
- A coordinator that restarts knows no endpoint for up to 10 s. An old endpoint that is missed so ends at its next announcement.
