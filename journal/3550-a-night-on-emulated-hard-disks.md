# A night on emulated hard disks

**Problem.** The main job had never run as it is meant: on hard disks that fill up, while backups expire, nodes die and
the grid grows. `gridvault bench night` lets each night wait for its slowest client, and has no client that seals.
`scripts/bench/hard-disks` throttled a cgroup, which lets a tenth of a second's requests through at once, so a lone sync
was as quick as ever. [docs/benchmarks.md](../docs/benchmarks.md#a-night-on-hard-disks) has the method that replaces both.

## How to emulate a disk

| Option | Verdict |
|---|---|
| A cgroup's throttle | No queue, no latency, and it does not count the file system's own writes. Deleted. |
| Replace libc's functions, with `LD_PRELOAD` | The prototype did, for five of them. A trace of one node showed eleven more kinds of call that change or read a disk, and `rustix` calls the kernel without libc. Each new call would have been free, unnoticed. |
| ext4 on a loop device over FUSE, with the arm in the daemon | The truest, and not tried. It needs the page cache kept small for each disk, cannot tell a journal from a container, and copies each byte twice more on cores that are needed. |
| **A seccomp filter that traps system calls** | Chosen. No call can go round it, and one without a rule fails the run. A disk's files get descriptors from 2,048 up, so calls on sockets are not trapped. |

The prototype charged two seeks for a sync of a file named `journal`, and one for any other. Now no cost depends on a
name: a sync pays for a commit when ext4 would make one. Twenty rounds of each operation, on ext4 on a loop device with
the emulation counting the same calls:

| Each round | ext4's commits | The emulation's | ext4's KiB | The emulation's |
|---|--:|--:|--:|--:|
| Append 20 KB, `fdatasync` | 1 | 1 | 43 | 43 |
| Overwrite, `fdatasync` | 0 | 0 | 23 | 23 |
| Overwrite, `fsync` | 1 | 1 | 35 | 31 |
| Write to allocated space, `fdatasync` | 1 | 1 | 35 | 43 |
| Create, write, sync it and its folder | 1 | 1 | 51 | 64 |
| Rename, sync the folder | 1 | 1 | 19 | 44 |
| Delete, sync the folder | 1 | 1 | 35 | 32 |
| Sync with nothing changed | 0 | 0 | 0 | 0 |
| Append to eight files, sync them in turn | 8 | 8 | 377 | 357 |
| The same, with their write-back begun together | 1 | 1 | 245 | 293 |

The times are not measured: no real drive was at hand. 8 ms and 150 MB/s are assumed.

"No read cache" has one exception. A node asks for extents of 256 KiB ahead, and then reads them in pieces. To charge both
would count each read twice, so what is read ahead stays for a second.

## The clients

A load generator that links the client can measure only programs of its own wire version. So each backup is a real `put`,
fed through a pipe by a process that paces it. That costs a process and a connection for each backup, as in real life.

The worst 10 s go by bytes taken from the pipe. By acknowledgements, a perfect grid would have only about 70% in its first
10 s, since a backup lasts 7. The stall is taken at the pipe too, and not from the program's own account.

The grid is started again after it has been filled. A node that has once seen a quick sync takes its disk for an SSD, and
bypasses the journal.

## Can the machine offer the load?

With `restore --rate 118 --free-disks`, 9d180e52 took all of the offer, with a worst 10 s of 96% and a stall of 0.8 s. It used
80% of 32 cores. **So 118 is within the machine's reach, but leaves little CPU for repair.** The generator costs 0.7 to 0.8
CPU s a GB, and `put` 1.2 to 1.8.

A wrong guess: that a client which waits for its data for a quarter of the night shows a generator that is too slow. One
waited for 66% in that run, and was on time. A slow generator can only lower the figures, so now only a miss is blamed on it.

## The review

A second model read the code, ran nothing, and found no call that goes uncharged. These changes followed from its
model-labelled findings. None alters the load or the charges, so the runs from before them stand.

- A `gc` that failed, or never ended, would have passed. It now misses the last mark.
- Small disks reward a cache in the node, and work that is put off. The report shows both.
- The baseline of `unpaced` had been a first run's. It is now the best of three.

## The record of 9d180e52

A quiet virtual machine with 32 cores of an AMD EPYC and 128 GiB. Each run has a new seed. In all that made backups, clients
read every byte, 6.3 to 6.7% was new, and 3.0 to 3.2% was sent. No restored byte was wrong, no call went uncharged, and no client
waited for its data for more than 18% of a night. Costs are for a logical GB. A disk has 16.9 arm seconds for one at 59 MB/s, and 8.5 at 118.

### The timetable

| | 59, run 1 | 2 | 3 | 118, run 1 | 2 | 3 | Mark |
|---|--:|--:|--:|--:|--:|--:|--:|
| Bytes done, % | 89.2 | 89.0 | **70.5** | 38.5 | **29.0** | 37.7 | 98 |
| Worst 10 s, % | 16.3 | 16.1 | **10.8** | 8.5 | 4.7 | **2.4** | 70 |
| … from second | 120 | 107 | 44 | 21 | 71 | 22 | |
| Longest stall, s | 77.5 | 51.0 | **84.5** | 39.8 | 38.3 | **40.3** | 5 |
| Terms ended | 146 | 158 | **333** | **297** | 236 | 226 | 70 |
| … and for growth | 95 | 98 | 98 | 100 | 89 | 101 | |
| Failed or wrong | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Settled | No | No | No | No | No | No | Yes |
| … slots moving, moves planned | 0, 27 | 8, 20 | 0, 28 | 0, 28 | 12, 20 | 22, 20 | |
| Mean MB/s a disk | 51.2 | 51.5 | 40.0 | 42.8 | 35.0 | 43.8 | |
| Arms busy, mean and busiest, % | 66, 81 | 67, 82 | 64, 85 | 65, 88 | 64, 82 | 65, 83 | |
| CPU busy, mean and worst 10 s, % | 39, 57 | 35, 45 | 33, 46 | 35, 59 | 35, 76 | 34, 59 | |
| Fullest, % | 74 | 73 | 73 | 65 | 64 | 66 | |
| Seeks | 1,646 | 1,649 | 2,087 | 1,941 | 2,291 | 1,878 | |
| **Arm seconds** | 15.1 | 15.1 | 18.7 | 17.8 | 21.4 | 17.2 | |
| … writing the journal | 4.8 | 4.7 | 5.5 | 4.8 | 5.1 | 4.6 | |
| … the file system's commits for that | 4.5 | 4.4 | 5.2 | 4.5 | 4.7 | 4.3 | |
| … reading containers | 1.8 | 1.8 | 2.2 | 3.4 | 4.5 | 3.1 | |
| … reading logs | 0.9 | 0.9 | 1.2 | 1.8 | 2.3 | 1.7 | |
| … reading checkpoints | 0.7 | 0.8 | 1.1 | 0.7 | 1.3 | 0.8 | |
| … other reads | 0.5 | 0.5 | 1.0 | 0.8 | 0.8 | 0.9 | |
| … all other writes and commits | 1.9 | 2.0 | 2.5 | 1.8 | 2.7 | 1.8 | |
| … after the night, in 189 s | | | 4.3 | | | 7.9 | |
| The largest node, MB | | | 480 | | | 355 | |

MB/s a disk in each 10 s:

```text
 59  58 54 59 53 21 73 59 60 35 46 59 18 10 16 45 67 77 45 40 44 71 79 71 70   seed 583596845274
 59  59 54 59 54 26 73 63 56 33 50 36 10 18 39 53 79 76 47 43 38 72 72 67 60   seed 1357033139
 59  55 59 56 53 14 24 40 40 21 33 51 37 34 36 34 57 13 34  8 29 46 71 61 55   seed 321178007860
118  106 81 19 42 40 45 39 20 36 24 29 34                                      seed 565262827008
118  104 81 14 33 43 18 38  8 17 27 21 17                                      seed 1084064637381
118  106 81 10 60 35 24 37 39 45 31 21 36                                      seed 399270041376
```

### Unpaced, and a restore beside a night

| `unpaced` | Run 1 | 2 | 3 |
|---|--:|--:|--:|
| Mean, MB/s a disk | **114.3** | 124.7 | 114.4 |
| Worst 5 s | 41.7 | 46.3 | **36.0** |
| Longest stall, s | 5.8 | 5.4 | 5.8 |
| Arm seconds; of them the journal with its commits | 6.2; 5.0 | 5.9; 4.7 | 6.0; 4.8 |
| Arms busy, % | 71 | 73 | 69 |

The prototype had given 114 and 117, a worst 5 s of 25 and 40, and 6.1 to 6.3 arm seconds, with other clients and simpler rules.

| `restore` | Run 1 | 2 | 3 |
|---|--:|--:|--:|
| The restore alone, MB/s | 80.2 | 167.6 | 83.5 |
| Beside the night | 26.7 (33%) | 55.8 (33%) | **23.1 (28%)** |
| The night's bytes done, % | 100 | 100 | 100 |
| Its worst 10 s, % (each from 22 or 23 s) | **65.9** | 69.6 | 70.3 |
| Its longest stall, s | **6.9** | 6.8 | 6.6 |
| Arm seconds; of them the journal with its commits | 12.7; 9.5 | 13.3; 8.8 | 12.4; 9.6 |
| Arms busy, % | 75 | 79 | 73 |

No term ended in these six runs. Why one seed restores twice as fast was not looked into.

### A nearly full grid

**This has one whole run, not three.** An earlier one, in which a backup was given 180 s, showed the same: each of its first
two nights lasted those 180 s, and it was then stopped. The time for a third went to a trial at 77%.

| | 85% | 77%, a trial |
|---|---|---|
| Bytes done in each night, % | 0, 15.2, 0 | 100, 100, 100 |
| Longest stall, s | 86.7 | 4.6 |
| Failed backups | 94, unfinished when the next night was due | 0 |
| Full: filled to, at the first dusk, and at most, % | 84.9, 87.4, 87.9 | 76.9, 78.6, 81.8 |
| Full after each day, % | 85.43, 85.70, 85.52 | 78.34, 78.08, 77.62 |
| Disks that refused backups at once | All 24 | None |
| Terms ended | 33 | 0 |
| Arm seconds in the worst night, and in its day | | 13.7, 10.9 |

At 85% the grid says that it is full. A disk of up to 64 GiB keeps an eighth in reserve, so it refuses backups at 87.5%, and
the trial swung by 4 points. A disk of 256 GiB or more keeps a thirty-second, and refuses at 96.9%. **So this miss comes from the
disks' small size, and not from their arms.** 77% is as near to a small disk's limit as 85% is to a large one's, and there every
mark was met. The mode stays at 85%, since that is the goal as it was set.

In both runs the grid grew by about 2 points between its filling and the first dusk. It had just been told to collect every 15 s,
which is the likely cause. The trial was still falling back from that, so its "no fuller" says little.

### What the counters blame

1. **The journal: 9 to 11 arm seconds, in 530 to 650 syncs.** That alone is more than a disk has at 118. Half of it is the file
   system's commit, since each sync grows the file. The bytes need 0.3 s. Equal clients of 256 MiB that never pause need 280 syncs.
2. **Starved nodes.** In all six timetables the rate fell to 10 to 26 in the 10 s after they began to starve. Two to five times as many
   terms end as may, and the grid never settles: 20 to 28 moves are still planned.
3. **Reads: 4 to 9 arm seconds,** of containers, logs and checkpoints, against 0.4 without faults or collection. From the
   rebuild at 110 s on, some arm is 100% busy for half a minute, and at 59 two runs have their worst 10 s there. The mean arm is a third idle.
4. **With no fault at all, backups stall for 5 to 7 s,** at the same second of each run of `restore`. The prototype traced such stalls
   to the journal's flush. These counters do not show the cause.

The CPU was never the limit. The stalls of 38 to 85 s were not traced.
