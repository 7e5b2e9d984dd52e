# 582. A late answer hid a last batch from the margin

A hole in [525](525-margin-too-high-before-a-last-batch-is-checked.md), found by attacking it.

**How it showed.** Three disks came back without an acknowledged last batch, and a fourth, which was up, did not answer the
survey. `status` said that 3 more nodes might fail, though the batch had 9 fragments.

**Cause.** The leader saw 8 fragments, and an unconfirmed batch that cannot be read is left out of the margin. The three
mounts were also marked as proven, so the next term began with the same mistake.

**Fix.** While a last batch is undecided and a holder that is up has not answered, the margin is 0. While any holder has
not, no mount becomes proven.

**Test.** `r6_a_batch_stays_in_the_margin_while_…`, in `tools/sim/tests/terms/doubt.rs`.

**Cost.** In that case the margin is 0 even if enough others have the batch. No message or format changes.

**Left.** If the fourth holder is down, the batch still counts as one that was never acknowledged (R6).
