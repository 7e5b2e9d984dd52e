# 2000. A backup that began while every supernode was down

On a crowded machine, `a_crash_of_the_whole_grid_under_load_fails_no_backup` failed with "the receipts have expired".
The first guess was that epochs had passed the client by. But the coordinator's log shows the grid still in epoch 1.

A backup avoids the homes that are down when it begins, and just after a restart that can be all of them. A block with no
way round kept its home, so that the backup would wait. But the descent refuses any block in an avoided home, as expired.
So the backup stored everything, and then refused its own top. A small one starts again, which hid the fault.

One option was to excuse blocks that have a receipt. That leaves a state in which a home is both avoided and used, for each
other user of the detour to get wrong. Instead, a detour with a dead end is no detour: the backup waits, like one that
began a moment before the failure. That costs one pass over the 65,536 homes, and only while a supernode is down.
