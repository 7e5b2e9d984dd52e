# 1083. A disk that is slow to read, or whose reads hang

Ends [568](568-disk-that-is-slow-only-to-read.md).

**Problem.** Only commits were timed. A leader whose reads took 30 s went on leading, half of all backups timed out, and the status
said that the grid was healthy.

| Option | Why not |
|---|---|
| Time every read | Most come from the cache, and one of a restore rightly takes a second |
| Read from each device every second | It costs a read a second on every disk, for a rare fault |
| **A test read once any job is late** | Chosen |

A job that takes over 0.1 s prompts one uncached read of a page. If that is quick, the next comes no sooner than 10 s later. Otherwise
they go on, one a second. Each one's time is divided by the jobs and requests that it may have queued behind. If all are slow for 10 s,
the quickest is reported, and is judged like the time of a sync. One that hangs for 10 s counts as a stall. From there on nothing is
new: a stand-in, a probation, and the slot back. `status` lists the folder for as long as the probation lasts.

**Bad sectors** make reads slow too, and replacing disks for them has done harm ([700](700-bad-sectors-of-lost-blocks-keep-the-grid-moving.md)).
So slow reads do not count for two minutes after a read has failed. A disk that is slow and keeps failing reads is replaced only if its
commits suffer.

**Measured** on 16 real processes, with `pread` delayed on a leader's disk, under a loop of backups and restores:

| Each read | Replaced and named after | Unnamed, once well, after |
|---|--:|--:|
| Takes 2.5 s | 13 s | 33 s |
| Hangs | 11 s | 35 s |

All 151 rounds succeeded and were right, and the slowest took 5.9 s. That is one run, on a busy machine.

**What failed.** In the simulator, a disk that had hung stayed slow for ever. Its test writes had waited behind the reads, at 134 ms,
and it then had to get twice as fast as that, though a test write takes 92 ms. The first guess, that one outlier had doubled the mark,
was wrong. Now only the verdict that begins a probation sets that mark. And a test write was compared with the other disks' typical
commit, which is zero in a grid that has hardly written. It is now compared with their mean sync, if that is longer.

**Cost.** Two uncontended locks for each job of a disk, and at most one read in 10 s on a disk that is merely busy.
