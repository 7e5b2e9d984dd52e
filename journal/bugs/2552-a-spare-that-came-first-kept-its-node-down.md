# 2552. A spare that came first kept its node down

**Found by** an independent test of [2072](2072-a-spare-ousts-the-nodes-own-disks.md). The node's own drive was mounted 3 s after the start, and was refused as foreign. With both drives there and
the coordinator 3 s late, the node exited.

**Cause.** Only the disks that were there at the start had a say in the node's grid, and that choice was final.

| Option | Why not |
|---|---|
| Ask a coordinator whenever a drive is missing | After a power cut, a node with one dead drive must serve restores without one |
| Trust a disk whose map has this node's name and address | The likeliest spare is from an earlier grid on the same machine |
| Change the grid of a running node | Its clock, its promises and every task that follows the map would have to start over |
| Exit, and let systemd start it again | Not every node has a supervisor |

**Fix.** A node that no coordinator governs, and that has refused a disk of the active coordinator's grid, executes itself again. That start sees both disks, and asks the
coordinator, for which it now waits. So that this cannot repeat, a start does not give up waiting for a slow drive while the coordinator disowns all disks that it has read.

**Test.** `a_spare_from_another_grid_keeps_no_node_down_if_its_own_drive_or_the_coordinator_is_late`.

**An independent test of this fix** replaced the program's file meanwhile, and the node exited. It now notes the path as it starts.

**Open.** The same test put a new disk beside the spare. That is given the spare's map, and is refused from then on. It holds no data. A disk without a map could wait for a
coordinator before it saves one, but that touches each formation and rebuild, and was not tried. [3000](3000-a-spare-without-a-map-replaced-a-log.md) has since mended it.
