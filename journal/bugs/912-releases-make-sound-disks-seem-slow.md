# 912. The checks before a release made sound disks seem slow, and the grid never settled

**How it showed.** The random runs found it, in seed 91000279. An idle grid of 22 nodes with slow hard disks moved slots for
300 s after the last fault. It found a sound disk slow about every ten seconds. No data was lost, and the margin was 3 at the end.

**Cause.** Four blocks were unconfirmed, so each disk that had ever left their supernodes kept their containers (R20), and asked
for a release again with each new map. For each such request, the leader had all 12 holders read from their devices
([176](176-new-leader-releases-last-copies.md)), though no outcome could have released those files. The run had 214,000 such
reads. They delayed commits, and the detector does not count reads as work, so it replaced a disk. That made new maps, and more
disks that had left.

**Fix.** The leader checks the holders only for a file that the check could release: not for a container with damaged blocks, and
not while blocks are recorded as lost. Without the check, only a slot's owner is ever told to delete a file, so nothing is released
that was not before. The seed now finds 3 disks slow where it found 43, and settles.

Counting reads as work was rejected. Those that the cache answers would hide a disk whose syncs are slow.

**Test.** `r20_no_disk_is_probed_for_the_release_of_a_file_that_stays_in_any_case`, in `tools/sim/tests/terms/doubt.rs`.

**Cost.** One more pass over the damaged blocks for each request. No format changes.
