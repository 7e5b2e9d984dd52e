# 5665. The seeks of a checkpoint

All figures are simulated: one run each of `full_night`, with 32 disks at 118 MB/s for two minutes, and no fault.

**Problem.** A night of 30 s has hardly a checkpoint. In this longer one there were 80, and they took 1.13 of 3.2 arm seconds a GB, more than the journal.

| Arm ms a GB, at all twelve peers | Before | After |
|---|--:|--:|
| Writing the run | 713 | 285 |
| Reading it back | 170 | 169 |
| Commits of the file system | 98 | 90 |
| Writing the new log | 70 | 35 |
| Reading the old log's end | 51 | 40 |
| Syncing the old log | 32 | 31 |
| **All the disks' work** | **3,200** | **2,700** |

**Cause.** A hard disk that commits wrote out each piece of a large file at once, so that no sync would find much to do. That was a seek for each MiB, and one for the few bytes of a new log's header.
The new log was then synced twice, however short it was.

**Change.** Such a disk writes out every fourth piece, which keeps a commit waiting for up to 36 ms, where it was 15. A new log of at most one piece is synced only when it is installed. The commits' times and the
longest stall did not change.

**The model overstates the gain.** Its piece of a checkpoint stands for 256 KiB, and not for 1 MiB. With real pieces a MiB took 15 ms and now takes 9, so writing a run should fall from about 0.28 to 0.17.

| Not done | It would save | Why not |
|---|--:|---|
| Hash the pieces as they arrive, and read nothing back | 0.17 | R3 has each peer verify its file. A real kernel answers that read from its cache, and the emulation has none. |
| Merge a run only with as many newer bytes, and not half as many | 0.03 | An entry would be written 4.0 times and not 4.4, in 64 checkpoints (computed). There would be 3.0 runs and not 2.4. |
| Let up to twelve runs of one size pile up | 0.15 | 1.9 times, but 7.2 runs. A page of deltas fills its filter, so a restore would seek in each run. |
| Logs of 16 MiB | About 0.3 | Writers wait while a new leader replays the log, and while stand-ins copy it. It would mostly put the work off until a benchmark has ended. |

**What is left of reads.** Without faults they take 0.43 arm s a GB: 0.22 for checkpoints and trims, 0.15 for lookups, and 0.06 to attest. The lookups are clients reading their bases, and only a client that
has those in its own cache can spare them. A disk attests by a read only while its arm has time to spare.

Once clients kept those blocks, the same night had no lookup on any disk, and took 2.6 in all: 0.92 for the journal, 0.84 to flush containers and logs, 0.64 for checkpoints, 0.17 for other commits of the file
system, and 0.03 to attest.

**Test.** `r13_a_busy_hard_disk_writes_several_pieces_of_a_checkpoint_for_one_seek`.
