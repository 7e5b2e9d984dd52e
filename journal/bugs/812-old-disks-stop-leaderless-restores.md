# 812. Old disks stopped restores without a leader

**How it showed.** Found by a tester, on real processes. Three nodes came back with disks from before a compaction, while no
coordinator was active. `get` then took a minute or gave up, with "only 3 of the 9 fragments that it needs in reach", though nine
sound nodes were up. It worked at once if the three stayed down.

**Cause.** Without a leader, a gateway believed the first peer that knew of the blocks. An old disk names containers that the others
have deleted. The whole window of up to 512 blocks was then located anew, again at random, so an attempt succeeded only if no old
disk was asked in any of its supernodes.

**Fix.** If a block that a peer has located cannot be read, the gateway asks all peers, and tries every other copy that they name.
It waits for four owners, since at most three can be behind. The blocks that it has read are kept. No location needs to be
trusted, because each block is checked against its address.

**Test.** `r7_three_peers_that_were_rolled_back_stop_no_restore…` in `tools/sim/tests/terms/leaderless.rs`.

**Cost.** A lookup at every peer, only after a read without a leader has fallen short. No message or format changes.
