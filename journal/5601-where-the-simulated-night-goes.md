# 5601. Where the simulated night's time goes

All figures are simulated ([5600](5600-the-night-in-the-simulator.md)), and single runs. The question was whether 1,008 disks bear 118 MB/s each at 4 arm seconds a GB or less, and what breaks beyond that.

## Full size, 118 MB/s a disk, no fault

At 702f93a5, for 30 s: 113.4 MB/s a disk, no term ended, the longest stall 2.7 s, and **2.9 arm s a GB**.

| The 3,430 GB took | s | Counted from |
|---|--:|---|
| The night | 30 | The clients' pace. They took 96% of the offer. Small clients start from none, and a busy one runs a commit behind. |
| Arms, for the work that they did | 9.8 | 2.9 arm s a GB, on 1,008 arms |
| Arms, at the computed floor | 3.7 | 1.1 arm s a GB |

| Arm s a GB | | Floor |
|---|--:|--:|
| Journal: 72 syncs | 0.96 | 0.7 |
| Commits of the file system, mostly as the journal grows | 0.37 | |
| Fragments and logs | 0.61 | 0.3 |
| Checkpoints: writing, reading, commits | 0.68 | |
| All else, among it reads to attest and for clients | 0.3 | 0.1 |

| Backups: s for half, 90%, the last | Count | Begun late | Reading | From the last byte to the answer |
|---|--:|--:|--:|--:|
| Of 2 GiB | 132 | 0.9, 3.1, 7.0 | 3.3, 4.1, 4.7 | 0.9, 1.7, 2.2 |
| Other busy ones, the smallest class | 12,793 | 0.8, 1.4, 2.4 | 2.7, 3.7, 4.7 | 0.9, 1.5, 2.4 |
| Small ones | 3,688 | 0 | 15, their pace | 1.1, 1.4, 2.3 |

A backup spends 0.94 s in writes, some of them side by side, and 0.79 s in commits, its expiry included. Of that, 0.28 s go to the roll call and 0.51 s to roots. Queries and reads take 0.06 s.
The arms were idle for two thirds of the time, so clients mostly wait for the disks' beat.

**The last are the largest clients.** Each must read 2 GiB and commit every 3.8 s, and begins no backup before its last is answered. So a second of commit leaves it no time to catch up.

**The cost is uneven.** The mean arm was 16, 28 and 53% busy in the three rows, because all supernodes come to their checkpoints and flushes together. The third row alone took 4.7 arm s a GB.
Half a minute does not give the mean of a long night. The timetable on one machine, with its faults, took 4.8 in two minutes.

**What stands between 2.9 and twice the floor:** checkpoints and the file system's commits, which the floor leaves out, take 1.05.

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
