# 585. A last batch that was passed over counted as checked

Found by attacking [477](477-a-drain-and-a-lost-last-batch.md).

**How it showed.** Four disks lost the end of a container, with a term's last batch. A backup healed the blocks before that
batch. The grid then gave a hit on a pointer block whose child, in that batch, had 8 fragments (R10).

**Cause.** A reexamination leaves out a container that is cut short, but the leader remembered only that it had made one.
Once the container was no longer short, its unconfirmed blocks counted as neither undecided nor unreadable, and were in no
margin, until the next reexamination had ended.

**Fix.** A reexamination is outstanding for as long as some unconfirmed block could have one, and has had none.

**Test.** `r10_a_last_batch_that_a_reexamination_passed_over_…`, in `tools/sim/tests/terms/doubt.rs`.

**Cost.** None known; speed not measured.
