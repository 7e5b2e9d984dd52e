# 3005. An append hid that a container had been truncated

**Left open by** [2501](2501-commits-counted-truncated-files.md). The open container was emptied on four disks, and a small backup followed. 25 s later a backup that
needed the old blocks exited 0, and did not restore.

**Cause.** The append gave the file its length back, with zeros in front, before the round of lengths came to it. Only a scrub would have noticed.

**Fix.** A commit first asks for the lengths of the containers that it writes to. If one is short, the disk is mounted again, as after any truncation.

**Test.** `r10_an_append_does_not_hide_that_an_open_container_was_truncated`.

**Cost.** One `stat` of an open file, and one of the disk's folder, for each batch on each disk. Not timed.

**What remains.** A closed container still waits for its turn in the round. inotify was weighed again, and not built: the node's own writes would overflow
its queue, and a watch for closings alone misses `truncate(2)`.
