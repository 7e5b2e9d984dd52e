# 3832. What a disk's reserve has to hold

**Problem.** A disk of up to 64 GiB kept an eighth in reserve, and counted as nearly full a sixteenth before that. So a grid of 3.5 GiB disks at 85% refused
backups after a swing of 2.5 points ([3550](3550-a-night-on-emulated-hard-disks.md)). Nobody had worked out what the eighth was for.

| After a disk is full, it must still take | At the default sizes |
|---|--:|
| One batch of each of 16 leaders, in the journal and in its files | 30 MB |
| The growth of the journal | 2 segments, each a 64th of the disk and at most 64 MiB |
| Compaction's copies, three at once | 21 MB |
| A critical repair | Some containers of 7 MB |
| A checkpoint and a round's result | Twice the metadata, which is kept apart as *headroom* |

Only the slots grow with the disk, and a thirty-second covers those. The rest is about 200 MB. So the reserve is now an eighth up to 2 GiB, 256 MiB up to 4 GiB,
a sixteenth up to 16 GiB, 1 GiB up to 32 GiB, and a thirty-second beyond. The margins that repair and compaction must leave shrink with it, on real file systems
as under `--capacity`. Disks of 256 GiB or more, and those of the simulator, are as before.

## One fragment to spare, for as many containers as possible

A container with nine fragments may use the reserve. All three of its stand-ins did so at once, which took it to twelve, and left no room for the next such
container. Now only the stand-in with the most room does.

| A full grid of 15 loses three nodes | Seeds that leave a container at nine fragments |
|---|--:|
| Before ([3522](bugs/3522-a-full-disk-in-a-level-grid-stayed-full.md)) | 3 of 32 |
| One slot takes the reserve | 0 of 24 |

So `r13_other_repairs_leave_room…` makes its old demand again, of five seeds. `r13_a_conversion_pauses…` begins at 90% again. It had overshot that mark when the
overflow doubled, which takes 2 points at once, so its fill now deletes what went beyond.
