# 813. A hung disk was not replaced while three slots were behind

**How it showed.** Found by a tester, on real processes. One node's file system was frozen, while three other nodes were down, or
while one was down and the grid was growing. All 16 backups failed after two minutes, though 13 or more nodes were sound. With
the whole node frozen instead, they took a second.

**Cause.** A slow owner stays while three slots are behind, for the sake of the margin. Only one that was cut off was exempt. But
a disk that completes nothing blocks every write just as well, until the other slots have caught up, which can take hours.

**Fix.** A slow owner that has been stalled, or has given its leader no sign of progress, for 6 s is replaced whatever the margin.
It stays a previous owner, and keeps its files. The verdict is part of the term's `Cause`, since fencing ends the leader's wait.

By reading, a stall was also forgotten if the only request that waited for the commit timed out, as a promise does. The journal
now counts its own wait.

**Tests.** `a_peer_that_lets_no_write_through…` in `tools/sim/tests/ailments.rs`, and `a_disk_stays_stalled…` in
`crates/node/src/store/journal/tests.rs`. In the tester's two cases, all backups now end within 7 s.

**Cost.** More than three slots can be behind, so old blocks then depend on a previous owner, as they do after a cut.
