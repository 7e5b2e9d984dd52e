# 760. The status said that a grid took writes, while a disk hung

**How it showed.** Found by a review of the fix of 602. In the simulator, a disk of a grid of 12 nodes hung. Backups failed, and the status said `writable`.

**Cause.** A disk that hangs is replaced, and the status relied on that. Without a stand-in it stays a peer of an open term.

**Fix.** A supernode is not `writable` once a peer's disk has kept commits waiting for 30 s. Its health is unchanged, since
that counts fragments. The status does not name the disk.

**Test.** `a_grid_is_not_writable_while_a_disk_hangs_that_has_no_stand_in` in `tools/sim/tests/status.rs`.

**Cost.** None known.
