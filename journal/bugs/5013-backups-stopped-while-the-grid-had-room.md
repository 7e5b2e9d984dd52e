# 5013. Backups stopped while the grid had room

**Found by:** A test of limits, on real processes.

**How it showed.** One dead node, one smaller server or one stray file stopped the backups of a grid that was two thirds full. So
did file systems that had been enlarged, and too few slots after growth.

**Cause.** An even spread over hosts ranked above room. A full disk got a stand-in only on a disk that stayed under 75% with its
whole slot. A node read a disk's size once, and believed a `capacity` above it. Splits for a full disk stopped at twice the
setting.

**Fix.** Room ranks above quotas for a disk that is filling ahead of the others. A stand-in needs room only for new writes. A
disk's capacity is measured anew, and is at most its file system's. `NearlyFull` goes by
the fullest disk.

**Tests:** `tools/sim/tests/room.rs`, `placement/tests/properties.rs`, and
`alerts.test.yml`.

**Not mended:** too few slots after growth. Letting full disks split up to the default number of supernodes was tried. Twelve full
nodes with two new ones stopped at five supernodes, with six disks fuller than before, and two splits that never began.
