# 1951. An abandoned supernode started again on the six disks that could not take it

After a change of placement, `r22_disks_without_room_to_set_their_files_aside...` hung. I first blamed the change of
[1950](1950-a-round-ended-before-a-first-batch.md), wrongly.

The new life took the least loaded disks, which are the old one's six survivors. Each must set its files aside before it serves, and fails
if it has no room for that. With six of 12 failed, no seven could fence the term. The test had passed only because those disks used to report
themselves full; now they stopped a few blocks short of that.

The survivors are now chosen last. Sparing only the sixth would also do, but leaves no margin. A grid that has just 12 nodes left must still use
them all. On real disks, setting aside is by hard links and needs little room.
