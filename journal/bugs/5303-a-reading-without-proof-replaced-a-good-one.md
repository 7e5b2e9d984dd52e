# 5303. A reading without proof replaced a good version

**How it showed.** A review of the known issues, on real processes. A FUSE share with `kernel_cache` gave half of a file, which a program had mapped. `put` and
`backup` stored zeros for the rest, exited 0, and `--replace` deleted the good version.

**Cause.** A page that cannot be dropped tells nothing about a direct read, and the read was believed ([3920](../3920-direct-reads-on-fuse-and-their-proof.md)).

**Fix.** Such a reading makes the version unproved, so it displaces nothing: a warning, or exit 1 with `--replace`. To refuse the file would fail each backup of a
program that runs from such a share. And to keep those backups expiring, a file counts as proved if it is just as in the last proved reading. The zeros can still be
stored. No call was found that tells them from true ones.

NFS and SMB are now read directly too. Going by the kernel's design, neither finishes a direct read through the cache, so a short answer stays short, and is noticed.
**That was not run:** the test machines' kernel has neither. It costs their read-ahead, which was not measured. Going by the code, FUSE's passthrough can make a
version of a large file unproved though it is right, since a backing file's page stays too.

**Tests.** `a_reading_that_a_mapped_page_leaves_unproved…` in `grid/failing_sources.rs`, and a unit test in `os/uncached.rs`.

**A wrong guess: that last night's reading would keep all such backups expiring.** A test of the fix on real processes found that one open SQLite database on ntfs-3g made every night
unproved, since its mapped file never gets a first proved reading. A FUSE driver on a block device is now believed as before, since it has no link to lose. On a share, `--allow-changing` accepts
such a file. To pass a file that no earlier version has was rejected: after one night of `--read-all`, nothing would tell which those are.
