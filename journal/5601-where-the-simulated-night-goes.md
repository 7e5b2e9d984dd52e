# 5601. Where the simulated night's time goes

All figures are simulated ([5600](5600-the-night-in-the-simulator.md)), and single runs. The question was whether 1,008 disks bear 118 MB/s each at 4 arm seconds a GB or less, and what breaks beyond that.

## Full size, 118 MB/s a disk, no fault

At 514feb9d, for 30 s: 117.3 MB/s a disk, no term ended, the longest stall 1.4 s, and **3.4 arm s a GB**.

| The 3,550 GB took | s | Counted from |
|---|--:|---|
| The night | 30 | The clients' pace. They took 99% of the offer. |
| Arms, for the work that they did | 12 | 3.4 arm s a GB, on 1,008 arms |
| Arms, at the computed floor | 3.9 | 1.1 arm s a GB |

| Arm s a GB | | Floor |
|---|--:|--:|
| Journal: 132 syncs | 1.49 | 0.7 |
| Commits of the file system, mostly as the journal grows | 0.35 | |
| Fragments and logs | 0.99 | 0.3 |
| Checkpoints: writing, reading, commits | 0.43 | |
| All else, among it reads to attest | 0.1 | 0.1 |

| Backups: s for half, 90%, the last | Count | Begun late | Reading | From the last byte to the answer |
|---|--:|--:|--:|--:|
| Of 2 GiB | 159 | 0.6, 0.8, 1.2 | 3.0, 3.9, 4.7 | 0.6, 0.8, 1.3 |
| Other busy ones, the smallest class | 13,165 | 0.5, 0.7, 1.3 | 3.0, 3.9, 4.7 | 0.5, 0.7, 1.3 |
| Small ones | 3,858 | 0 | 15, their pace | 0.5, 0.7, 1.1 |

A backup spends 0.42 s in writes, some of them side by side, and 0.48 s in commits, its expiry included. Of that, 0.22 s go to the roll call and 0.25 s to roots. Queries take 0.02 s.
The arms were idle for 60% of the time, so clients mostly wait for the disks' beat. Reading goes at each client's own pace, and no size has a tail of its own.

**A longer beat is cheaper, and too slow.** 702f93a5, whose beat was twice as long and whose backups made more batches, took 2.9 arm s a GB and did only 113.4. Its commits took 0.95 s. A client of 2 GiB must
commit every 3.8 s, and begins no backup before its last is answered, so those fell up to 7 s behind.

**The cost is uneven.** The mean arm was 29, 37 and 54% busy in the three rows, because all supernodes come to their checkpoints and flushes together. The third row alone took 4.6 arm s a GB.
Half a minute does not give the mean of a long night. The timetable on one machine, with its faults, takes 5.0 to 5.3 at this rate.

**What stands between 3.4 and twice the floor:** the syncs that short commits need, and 0.8 for checkpoints and the file system's commits, which the floor leaves out.

## Full size, 59 MB/s a disk, with faults

At 164eb372, for 40 s, with `gc` at 5 s, a kill at 12, a freeze at 22 and growth at 32: 58.8 MB/s a disk, the longest stall 2.8 s, and 6.3 arm s a GB, of which the journal took 2.9.
The kill ended 145 terms and the freeze 149. Nobody was called slow, and the busiest arm reached 72%. No node starved, and the run ended before the rebuilds began.

## Beyond the target

| Disks | Load | Build | MB/s a disk, each 10 s | Longest stall, s | Arm s a GB |
|--:|---|---|---|--:|--:|
| 2,016 | 59 | 702f93a5 | 57, 59 | 1.5 | 2.0 |
| 240 | 118, 85% full, `gc` from 10 s | c4c6c71c with own homes | 106, 109, 110 | 3.4 | 4.2 |
| 240 | 59; all small clients at once; the busy ones flat out from 5 to 15 s | The same | 102, 120, 52, 54 | 3.0 | 3.7 |
| 96 | 118, 85% full; 6,144 small clients, most at once; 1,536 busy ones flat out until 15 s | 164eb372 | 506, 370, 106, 106 | 11.4 | 2.7 |

In none of them did a term end or a backup fail, and the 20 backups that each restored were right.

- **A rest of 120 ms between syncs made latency the limit.** That is the second and third row: flat out, two clients a disk reached only 120 MB/s, with the arms 36% busy. The common beat took its place.
- **A wrong guess: that the usual clients can overload the grid.** Each waits for its last backup, so it took eight times as many.
- **An overloaded grid keeps its arms at work, and comes back.** In the last row they were 97 and 94% busy. The rate fell from 506 to 370 as flushes and checkpoints fell due, and the surge ended within that row.
  Commits took 3.6 s, and 11 at worst. Fifteen seconds after the surge they took 0.3 s again, with the arms 21% busy. The 106 is the busy clients' part of the offer, since the small ones were done.
- **Twice the disks cost a roll call little:** a commit waited 0.26 s for it. The run took 29 GB. One supernode of 2,048 still got 6% of the queries, for the system image. They are answered from memory.
