# With 12 nodes up, the only spare one was barred

*2027-01-05*

**How it showed.** One node of 13 died while slots were moving to a new node, or while another was replaced for being slow.
Backups failed for 240 s and 570 s, and at real sizes would have for hours. With four kept previous owners in one
supernode, a grid of 12 could not write after a loss at all ([063](../063-resuming-writes-after-data-loss.md)).

**Cause.** R12 gave a previous owner of one slot no other, but for a narrow exception that needed a survey.

**Fix.** Any previous owner stands in, if that alone gives the supernode 12 peers. New blocks are on 12 nodes as ever. An
old container is rebuilt on that node only once the node has passed its other fragment on, so no dead node's copy is
released for a second one in the same node. This replaces the narrow exception.

**What lost.** Handing the moving slot back. Previous owners release their files as a move goes on, so that too can take
half as long as the move.

**Tests.** `sim/tests/terms/sparing.rs`, and the theme `spares`.

**Cost.** The dead node's slot is rebuilt after the move, container by container. A slow disk that stands in makes writes
slow, and its own slot is rebuilt without waiting for `rebuild_after`.

**Attacked.** Two nodes could [wait for each other](460-stand-ins-wait-for-each-other.md). The margin, `node forget` and a
drain held while one node had two slots and two more nodes died.
