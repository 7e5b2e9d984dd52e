# A disk that hung in a seal held up repair

*2027-01-05*

**How it showed.** A disk hung while it sealed a checkpoint, in an idle grid. A bad fragment on another disk was not mended.

**Cause.** The disk kept saying that it was at work, and less urgent tasks waited for the checkpoint.

**Fix.** No task waits for a checkpoint that has taken 10 s. The budget still serves it ahead of ordinary repairs.

**Test.** `r13_a_disk_that_hangs_while_it_seals_…` in `tools/sim/tests/ailments.rs`.

**Cost.** An overdue checkpoint now shares the budget with its own supernode's urgent repairs, as it did with those of
others. Not measured. That has since been undone, as follows.

## Attacked

That cost broke R19, by which an overdue checkpoint takes priority over all but critical repairs: any large one takes over 10 s.
Repairs wait again while an overdue checkpoint is being written, which is when it needs the budget. They do not wait for its seal.
Test: `r19_ordinary_repairs_wait_for_an_overdue_checkpoint_…`.
