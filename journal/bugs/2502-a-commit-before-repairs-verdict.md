# 2502. A commit could pass between a failed read and repair's verdict

**Left open by** [2256](2256-backups-built-on-the-unread-rest-of-rotten-disks.md). A restore had been told that a block was lost, and a backup still built on
other containers of the same rotten disks.

**Cause.** Only a fill made a disk distrust itself, and fills can queue. And the leaders of the disk's other supernodes heard of it only with their next survey.

**Fix.** The gateway already tells the owners of a failed read before it answers. It now says which holders sent corrupt fragments, and those distrust
themselves at once. A leader whose map has a new note of a failed read, in any supernode, passes no commit until it has taken another inventory, which it does at once.

To hold all commits until the verdict lost: with an owner down there may be none, and one container would stop the grid.

**Test.** `r10_nor_does_one_build_on_it_before_repair_has_judged_the_failed_read`, in which no fill ever arrives.

**Cost.** None in a healthy grid. Each map with a new note has every leader survey, and commits wait for that: up to 2 s more where a holder is silent.

**What remains.** Rot that nothing has read, and the time that the map takes to reach another supernode's leader.

**A fault of the fix.** An independent test on real processes found that it did nothing on disks that were still noted for an earlier loss, and had been verified
since. A disk now goes by what it knew of the very file, as it does in a fill. The test is
`r10_a_second_loss_to_rot_makes_the_same_disks_distrust_themselves_at_once_again`.

The same test found three more.

| Hole | Cure | Test |
|---|---|---|
| With no coordinator there is no new map, so the disks' other supernodes went on for up to 30 s. | A disk that distrusts itself asks all its leaders to survey. | `r10_the_other_supernodes_of_rotten_disks_hear_of_them_without_a_coordinator` |
| A truncated file sends no corrupt fragment, so its disk's other truncated files still counted. | An owner that is told of a failed read checks those files' lengths. | `r10_a_truncation_that_a_read_has_met_shows_the_others_on_those_disks` |
| With a small budget, the margin stayed 3 for about 10 s after the failed restore. | None has been tried. | An expected failure |

The first cure at first missed a leader that had surveyed after only some of the four disks, and was waiting for their fills. Such a leader now takes an inventory beside that work.
