# 1711. Two gaps between the parities

A review suspected both ([1710](1710-erasing-and-unfinished-backups.md)).

## A short ninth file

A survey named one set of disks for each container: those with all its blocks. If a ninth file ended between the 9+3 blocks and the 8+4 ones, that set had
eight disks, and a set of eight is taken to need only eight. So attestations and `node forget` did not miss the ninth. A container that is short of later blocks had
the same gap, for attestations.

Such a container now has a second set, of the disks that have its 9+3 blocks. To ask for nine of the first set instead would have refused backups whose blocks can all be read.
No other survey changes.

## A conversion that was called off

`node forget` asked for no flag, and blocks were then lost. Our first two scenarios missed it:

| Scenario | Outcome |
|---|---|
| Set the parity back after the four have died | The setting is refused in a grid of one supernode. |
| Set it back while the owners write the new container; the four die with its record in flight | No loss. The leader's running mount proves that the batch was never acknowledged (R5). |
| The same on 12 nodes, with a power cut before new nodes are added | The next term keeps the batch, and its 9+3 blocks have eight fragments. |

The leader now reports such blocks as converting until their batch is in its state, whatever the domain has chosen. The chain counts them, since the task that
proposed the record cannot tell whether it is in flight. The cost: the flag is needed in the second scenario too, where nothing is lost.

## Older surveys

A full supernode is surveyed only every two minutes or so. Writers, commits and releases each have the disks show afresh that they work, and `node forget` does too.
None goes by a survey's age. A file that vanishes from a working disk is noticed later than it was, unless somebody reads it.
