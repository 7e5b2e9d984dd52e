# 4132. A node's memory, and a disk's headroom

## Memory

**Problem.** The largest node of the timetable peaked at 400 to 490 MB. [3801](3801-the-journal-overwrites-its-old-segments.md) guessed at the writes of 8 MiB.
A preloaded `malloc` recorded who held each buffer of over 32 KiB at each node's peak.

| Trial of `scripts/bench/night` | Largest node, MB | Of that, live on the heap, MiB | Who holds it |
|---|--:|--:|---|
| `unpaced`, 12 nodes at 306 MB/s a disk | 168 | 101 | Writes 55, tails 17 |
| `timetable`, 18 nodes | 437 | 354 | Five rewrites, 300 |

So the guess explains some tens of MB, and 40 MB are the program's own pages. A rewrite holds all 12 files of its new container, up to 85 MB. A node allowed two for each urgency, and
rewrites had come to have four urgencies.

| Option | Verdict |
|---|---|
| Send the rows to drafts in pieces | It would hold 12 MB. Not built: it needs a new protocol, with drafts that outlive a request. |
| Smaller containers | Twice the files on every disk. |
| Two turns for all | A rewrite that backups wait for could queue behind two that rest. |
| **Three turns: for any work, for work that somebody waits for, and for work that backups wait for** | Chosen. One rewrite for each disk already keeps the arms about three quarters busy, by arithmetic. |

A row is also freed once its owner has it, where owners are filled one by one.

## Headroom

A disk kept room for two more copies of its logs and checkpoints. With deltas those are 7% of a disk, so the timetable's disks were full at 83%. All chains get their round results at
once, but their checkpoints can take turns: one that finds no room already gives back what it took. So the headroom is now one copy of all, and one of the largest chain.

**What failed.** With only that, `r13_rewrites_on_a_slow_network…` had 37 to 40 containers refused, in 6 of 7 seeds: compaction had been using the second copy's room. So a file system keeps up to a
thirty-second more, at most 256 MiB. A disk's `--capacity` need not, since compaction may exceed it. The benchmark's disks are of that kind, and so gain more than a real file system of their size would.

## Verifying in pieces

A scrub, or the check after a restart, read a file of 7 MB in one turn, which put 55 ms in front of a commit. A busy hard disk now reads 2 MiB a turn. The gain was not measured.

## Critical repairs on a full grid

`r13_other_repairs_leave_room…` then failed with 2 of 8 seeds. A container with nine fragments gave all three of its stand-ins a copy at once, if each had room for one. Four such containers
so took the room that the last one needed. A stand-in with room for fewer than eight containers now waits, unless it has the most room. The test passed with 15 of 15 seeds.
