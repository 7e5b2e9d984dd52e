# 375. One block that could not be decoded stopped repair

**How it showed.** As in [263](263-one-bad-block-stops-repair.md): in a term that cannot write, a new disk never got any
block of a container in which one block had too few fragments in reach. Its sibling was worse. Three fills that kept
failing slowly took every time slice, so no container behind them was repaired at all.

**Cause.** A fill installed a file only if it lacked nothing but recorded damage, since a survey goes by a file's length.
And every survey put the same tasks first.

**Fix.** A repair keeps the fragments that it got. Before it installs the file, it durably marks the first missing
fragment with an empty file, `gap-T-N.S-OFFSET`. An inventory gives the file's length only up to that gap, so the margin,
writers and releases count nothing behind it, through any restart. Reads and repairs use all of the file. The mark goes
after a later fill has closed the gap, or the block has been recorded as lost. A rewrite still installs all or nothing.
If the most urgent task has failed before, the tasks that have failed take turns with the rest, and with each other.

**Tests.** `r6_one_block_that_cannot_be_decoded_…`, `r6_a_file_with_a_gap_…` and `r13_containers_whose_repair_keeps_…`, in
`tools/sim/tests/terms/lost_blocks.rs`.

**Cost.** A new kind of file, in disk format 7. Programs of formats 5 and 6 would ignore the mark, and so refuse the disk.
Inventories have a new field, so the peer protocol is 8. The status is
pessimistic about the blocks behind a gap: it may call them lost while they can be read. Speed: not measured.

**Attacked.** See [476](476-a-read-error-costs-the-fragments-behind-a-gap.md). By reading only, these held: a crash
between a mark and its file, a mark on a parent's file after a split, and the sweep of marks.
