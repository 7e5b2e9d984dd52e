# A disk that could not be read counted as sound

**How it showed.** Three disks took writes and failed every read. A scrub finished, and the status said `healthy`, with
three nodes to spare. With one node off, the backup could not be read.

**Cause.** Only a failed write or sync failed a disk. A fill wrote a file that it could not read anew, and noted it as
verified without reading it.

**Fix.** Such a fill reads its new file back before it installs it: the start from the device, and all of it through the
cache. If that fails eight times in a row, other than for lack of memory or descriptors, the disk has failed and is
replaced. The error may still be one that passes, so the node mounts the disk again once that file can be read.

**Test.** `r11_a_disk_that_cannot_read_what_it_has_just_written…` in `tools/sim/tests/disks.rs`.

**Cost.** One more sync and read for a file that could not be read. Not measured. A disk is found out only by a scrub or
a repair, and only while nine other disks can be read.
