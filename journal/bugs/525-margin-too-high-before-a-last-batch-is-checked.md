# The margin was too high before a last batch was checked

**How it showed.** Three disks came back without an acknowledged last batch, and the margin was rightly 0. The new leader
died before it had repaired that batch. Until the next term's first survey, `status` said that 2 more nodes might fail,
with 8 fragments on the nodes that were up.

**Cause.** A survey's `caught_up` leaves out unconfirmed blocks, and it alone cleared a mount's *unproven* mark. A term
without a survey counts every proven mount as whole.

**Fix.** A mount stays unproven while the survey shows that it lacks an unconfirmed batch that can be read. A slot with a
previous owner counts as behind anyway, and is left as it was.

**Test.** `r8_a_mount_that_lacks_an_unconfirmed_batch_is_in_no_margin_of_the_next_term`, in `tools/sim/tests/terms/doubt.rs`.

**Cost.** In that case, the map's mark is cleared one repair later. No format changes.

**A different case.** The search began with two random runs of an experiment that delayed reexaminations (158). Each
complained of a backup's top block: an unconfirmed pointer block without data, which the survey leaves out because
it is read from the log, while the simulator's `check_margin` counts its fragments. There the check is wrong, not the margin.
For such a block it now counts a slot if the owner's own log has the block, and otherwise only with a fragment, as before.

**Attacked.** The fix missed a batch that seems unreadable because a holder is late: [582](582-late-answer-hides-a-last-batch-from-the-margin.md).
