# 712. Drives that died while idle stayed in the margin

**How it showed.** Three drives of an idle grid of 12 nodes died. Ten minutes later `status` still said that it was healthy,
and that 3 nodes might fail. A fourth node was stopped, and `node forget` gave it up as if that lost nothing, though 8
fragments were left. An operator who then wiped that node would have lost every backup.

**Cause.** A disk fails at its first failed write, and a survey answers from memory. An idle grid may write nothing until its
next epoch, in four hours. Most deaths of a node bring a new map, which every disk saves, but with no spare node they need not.

**Fix.** A disk that has had no commit for a minute reads from its device, past the page cache. If no file can be read, and
no shortage explains that, it tries a write. Only that write's failure fails the disk, since errors of reading may pass.

**Tests.** `r8_drives_that_die_while_idle_…` and `idle_disks_that_cannot_be_read_for_a_while_have_not_failed`, in
`tools/sim/tests/disks.rs`.

**Cost.** One read a minute on each idle disk, which keeps a drive from spinning down. No message or format changes.

**Left.** A death can go unnoticed for that minute. A drive that takes writes and answers no reads stays in the margin until
its fragments are read. The fix was tested in the simulator only.
