# 882. A bad sector at the end of a file failed the disk for good

**How it showed.** A tester found it, on real processes, as part of [860](860-a-bad-sector-in-a-log-fails-the-disk.md), which left it
open with an expected failure. A disk had to append to a log inside a page that it could not read. It failed, and so did each
mount, since the append stayed in the journal. A grid of 12 took no backups until the disk was replaced.

**Cause.** The kernel reads a page before it changes a part of it, and nothing was allowed to give that page up.

**Fix.** Once the other disks would let it go on without its journal ([783](783-journals-unreadable-at-a-mount.md)), the disk is
mounted again. That mount first replaces the file by a copy with zeros for its bad sectors, which is then mended as bit rot. A
container's old file stays as an `unread-` file, so its fragments come back if the errors pass. A blocked copy of the overflow is
allocated anew, and a blocked segment of the journal is set aside ([880](880-an-unread-journal-is-deleted.md)).

**Tests.** The last three in `tools/sim/tests/terms/unreadable_pages.rs`, of which the first has the former expected failure. No test
reaches the same code for the saved map or a segment.

**Cost.** None while writes succeed. No format changes. The disk is failed for some seconds.

**Left.** It stays failed, until the errors pass, while four or more disks of a supernode are like that or down, while no
coordinator runs, and if it has no room for the copy. The first has an expected failure,
`tools/sim/tests/known_issues/four_disks_that_cannot_append.rs`.
