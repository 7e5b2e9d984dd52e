# 1400. A disk keeps its old files before it adopts a log

`r20_a_disk_from_before_a_compaction_or_a_split_keeps_its_last_copies_though_it_joins_again` failed on seed 1. The test
was right: a change of schedule had exposed a gap in R20.

The old disk, whose log ended in term 1, became an owner in term 3. That term ended after 16 ms, before the disk had
joined it. The disk was fenced, and adopted the log up to term 2, which replaced its own. Only joining kept files in
`rejoined/`, and on joining term 4 the log no longer looked old. The containers stayed, but the log and the checkpoint
that say where blocks lie in them were gone.

Adopting now keeps the old files first, on the same conditions as joining. These are the only two callers of
`copy_through`. The test is unchanged. Only the `last_copies` module was run with this change.
