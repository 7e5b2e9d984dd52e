# 2660. The margin left out a last batch that four slots hid

**Who found it.** The simulator's random run of seed 888, at e350f967.

**How it showed.** A leader froze just after a backup. One node's drives died, one was rolled back and one wiped. The backup then had eight fragments in reach, and the status said
that one more node might fail.

**Cause.** A last batch that cannot be read is left out of the margin, as most likely never acknowledged. The margin became 0 for that doubt only if a disk that was up had not answered.

**Fix.** It is also 0 while such a batch is undecided, none can be read, three holders have not answered, and a fourth slot is behind.

To count any four slots that are down or behind came first. Two tests of read-only terms then lost a margin that was true. So fewer silent holders, with more disks rolled back, can still hide a batch.

**Tests.** `an_undecided_batch_leaves_no_margin_once_four_slots_may_lack_it`, and that seed.
