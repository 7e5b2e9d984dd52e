# 711. A leader that was deposed while it dropped its log kept offering it

Found by attacking [580](580-read-errors-make-all-disks-drop-their-logs.md).

**How it showed.** A new leader failed to read its log, its disk stalled, and it was deposed. The grid then settled, and
called itself healthy, with 11 logs.

**Cause.** The leader's own task emptied the file, and was cancelled while it waited for that commit. The commit went
through, but the disk's memory still had the log, as checked. So it joined later terms, and counted for the margin and for
the rule of 7, until the next scrub.

**Fix.** A log is dropped by a detached task, which holds the write lock to the end.

**Test.** `r3_a_leader_that_is_deposed_while_it_drops_its_log_…`, in `tools/sim/tests/disks.rs`.

**Cost.** None known; speed not measured.
