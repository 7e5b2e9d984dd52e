# 601. Deletions kept a new term from writing, and receipts expired meanwhile

**How it showed.** In the fault test, with no fault in force, a supernode got a new leader and then refused writes and
renewals for 24 s. Epochs passed all the while, and a running backup failed with expired receipts.

**Cause.** There were two. A new term takes no write until all 12 owners have given an inventory within 2 s, and an
inventory waits for deletions (R11). A disk sweeps all its chains at once, and each queued for that lock. So an inventory
waited for one sync in every chain, at each try, until nothing was left to delete. The logs do not show this; a scenario
that does it gives the same refusals. With 200 slots, syncs of 10 ms are enough.

Renewals waited for that inventory too, though they do not use it, and epochs do not wait for it.

**Fix.** Only one deletion at a time queues for the lock. A renewal needs only an open term.

**Tests.** `a_new_term_takes_writes_while_its_disks_delete_the_files_of_many_supernodes` in `tools/sim/tests/sweeps.rs`, and
`receipts_are_renewed_in_a_term_that_collects_garbage_before_it_takes_writes` in `tools/sim/tests/postponing.rs`.

**Cost.** None known: deletions were made one at a time before too. Speed not measured.

**Attacked,** by reading. A renewal never used the survey, and only waited for it. It goes by the open term's index, in which
a block that collection may take is touched by a batch, or refused. A receipt of a lost block is renewed, as it was before.
