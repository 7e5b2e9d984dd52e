# 936. A disk that failed to cut a log was never mounted again

**How it showed.** Found by a tester, on real processes and ext4, in trying to break the fix of 860. The last page of eight logs
failed reads for some seconds, while a new term cut off a batch. The disks stayed failed until their nodes were restarted.

**Cause.** After a failed cut the node read the byte at the new length, to see whether a bad sector was to blame. But ext4
shortens the file first, and only then fails to read the page. So that read met the end of the file, and no error. The
simulator's failed cut left the file as it was.

**Fix.** The node also reads the byte before. The simulator's failed cut shortens the file on half of its disks. On the others it
leaves the length, as XFS does: a review found that this case had gone.

**Tests.** `r11_disks_that_cannot_cut_their_logs…` in `tools/sim/tests/terms/unreadable_pages.rs`, and the mutation
`r11-a-blocked-cut-fails-the-disk-for-good`.

**Cost.** None.
