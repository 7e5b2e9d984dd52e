# 2254. A stuck scrub outlasted the timeout

**Found by** an independent test of the control plane. With one flipped bit on a full file system, `verify --timeout 10s` ran for 70 s in silence, and the
node read the file 458 times. The file still counted in the margin.

**Cause.** The client took any read of any disk for progress. And a disk forgot that a file was rotten as soon as its mend had failed.

**Fix.** A disk remembers unmended rot and says so in each inventory. The file then leaves the margin, and is not read again until there is room for a new
one. The status gives `room` as the obstacle. It also has what each node has yet to read, by which `verify` times out and which it names. Leaders report that
only for a pass that somebody waits for: a scheduled pass is nearly always under way, and each change of a survey wakes the coordinator.

Marking the rot as a gap would have needed no new state. But four gaps at different offsets of one container would have called whole blocks lost.

Two first attempts kept a full grid with lost blocks from ever becoming writable. One passed over every rotten file without room, also those whose rot had since been
recorded as a loss, and which need none. The other let a mend without room fail its fill, so a reexamination never ended, and no slot moved. Such a fill now
reports what it has found.

**Test.** `rot_that_cannot_be_mended_for_lack_of_room_leaves_the_margin_and_is_not_read_again_and_again`.
