# A block that was never acknowledged was called lost

*2027-01-05*

**How it showed.** A power cut interrupted a write. Later three nodes died while a fourth was being drained, and the grid
repaired everything. Once the four were forgotten, the status said `unavailable` with one lost block, though every backup
was whole.

**Cause.** Each reexamination guessed anew whether an unreadable, unconfirmed block had ever been whole. It counted the
holders with which the term began that were given up by now, even those that had shown long ago that they lacked it.

**Fix.** The guess is made once. A block that cannot be read while at most three holders are silent, dead or given up is
marked `Unacknowledged` by a record, so the next leader knows it too. It stays damaged, and keeps its fragments (R20) and
stops hits on pointer blocks (R10) as before. It is still found whole if its fragments turn up, and lost if a reference to
it is counted.

**Test.** `r6_a_block_that_was_found_unacknowledged_is_not_called_lost_when_nodes_are_given_up_later`, in
`tools/sim/tests/terms/doubt.rs`.

**Cost.** A new record and a new kind of damage, both part of format 6. Older disks have neither, and are read as before.
If rolled-back disks made an acknowledged block look unacknowledged, the status now calls it lost only after the next
garbage collection round, even if four holders are given up before that.
