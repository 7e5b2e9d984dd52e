# 2256. Backups built on the unread rest of rotten disks

**Found by** an independent test of the known issues. With a rotten block in each of 17 containers, four nights in a row exited 0 and could not be restored,
three of them while the status said `unavailable`.

**Cause.** A failed read quarantined only its own container, and no loss made the grid look further before the month's scrub.

**Fix.** A disk whose rot has made a block unreadable *distrusts* itself: it voids all its checks, and says so in its inventories. Each of its leaders then
verifies its files there at the pace of repair, and leaves it out of the margin meanwhile. A container that has nine fragments only with such files gives no
hit, and passes no commit. An empty file, `distrusted/PASS`, carries that over restarts until the next pass is over. Losses that the look itself turns
up do not begin it again: only one in a file that counted as checked does.

| Other option | Why not |
|---|---|
| A loss starts a scrub of the whole grid, and nothing unchecked is a hit | No deduplication anywhere, for days |
| The map lists the disks | Reporting, clearing and merging, and a round trip before it takes effect |
| Distrust a disk for any rot | One flipped bit would cost hits whenever three other nodes are away |

**Test.** `r10_after_a_loss_to_rot_no_backup_builds_on_the_unread_rest_of_those_disks`.

**Cost.** None in a healthy grid. After such a loss, backups send again what lies unchecked on those disks, and so they do after those disks restart,
within two passes. **What remains:** the night before anything has read the rot, and a commit in the moment between a failed read and repair's verdict on it.

**Previous owners.** An independent test of this fix filled the four disks, so that they had stand-ins. Only owners' fills found a loss, so nobody was distrusted, and
one such disk among the four was enough. Now each previous owner is asked, once in a term, to verify each container in which a read has failed or a block is lost. It
cannot tell what its rot has cost, and so distrusts itself for any. The test is `r10_nor_does_one_build_on_the_unread_rest_of_previous_owners`.
