# 693. A test collected garbage while a dead client's writes were on their way

**How it showed.** Found by the test suite, once, on a very busy machine.
`a_client_that_vanishes_leaves_no_backup_and_its_blocks_are_collected` had 246 blocks left after `gc`.

**Cause,** most likely. The test kills a client and runs `gc` within milliseconds. A write that a leader still holds is then
stored in an epoch that this collection does not cover, which is right. In 47 watched runs, blocks arrived after the kill in one.
The failure itself did not recur.

**Fix.** The test first waits until the grid is settled and has the same number of blocks twice. It still demands that one `gc`
leaves none.

**Cost.** None: only the test changed.
