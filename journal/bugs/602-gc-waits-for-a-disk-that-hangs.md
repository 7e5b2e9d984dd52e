# 602. `gc` waited without end for a disk that hung

**How it showed.** In the simulator, a leader's disk hung in the middle of a round, and nobody wrote to its supernode. `gc`
never ended, and the status said `healthy`.

**Cause.** A disk is found to hang by the commits that wait for it. A round's jobs commit nothing until the last.

**Fix.** While a leader works on a step of a round, it awaits a test write every 5 s. A disk that hangs is then replaced
like any other, and one that is only busy with a long round is not.

**Tests.** `collection_ends_though_its_leaders_disk_hangs_in_a_round_and_nobody_writes` in `tools/sim/tests/collection.rs`,
and the theme `hung-rounds`.

**Cost.** Two syncs for each 5 s that a step lasts. Speed not measured.

**Attacked,** in the simulator. A leader whose reads take 7 s each keeps its term through a round of half an hour. A disk
without room for a checkpoint gets no test write, but is replaced for being full if there is a stand-in. Without a stand-in,
on 12 nodes or when all disks are full, `gc` still waits for the disk that hangs. The status hid that
([760](760-status-hides-a-disk-that-hangs.md)).
