# 1860. Rationing every roll call

**Problem.** Roll calls should cost a disk at most two reads a second. A backup's own roll call ([1241](1241-a-commit-seldom-waits-for-a-roll-call.md))
read at once, so 400 small clients made some 400 reads a second on each of 24 disks ([1600](1600-what-a-night-costs-240-processes.md)).

**What cannot be had.** Take one client whose backups follow one another, on disks that nobody writes to. Each needs an operation of the device that
begins after it has asked to commit, and ends before the next asks. So no two share one: n backups take n reads, and two reads a second allow two
backups a second. A strict bound and "a small backup waits for no roll call" exclude each other.

**Decision.** Any sync, and any read for another check, answers a question that came before it began. Otherwise a disk reads twice a second. It saves
up to 600 unused reads for a backup that has it to itself: no other question came for 50 ms, and four have not waited at once for 0.5 s. So T seconds
cost a crowd about 2T + 2 reads, and any load at most 600 more. Once those are gone, a lone client gets two such commits a second.

| Option | Why not |
|---|---|
| The strict bound | Each put of 8 MiB in a row would take 500 ms, not 50. |
| Savings that anybody may spend | A crowd would begin with 600 reads. |
| Wait for a sync first, always | A lone client has just written, so it would wait 50 ms in vain. |
| A crowd is only those who wait now | Tried. Those who just missed a read seemed alone: 37 reads in 10 s. |
| Ration attestations too | Writes of stored blocks and the smallest backups wait for those. They still read at once. |

**Pointer blocks.** In a large grid a gateway reads a tree's pointer blocks to see whether it lies on few disks. All did so whenever one roll call had
few askers. The coordinator now remembers a crowd for 5 s. The bench's nights follow at once, so they never pay for that; a real night does in its first second.

These are temporary counters in three later nights of 400 clients, on a busy machine, one run each.

| | Roll calls' reads, a disk and second | Reads of logs | Pointer blocks that commits asked for |
|---|--:|--:|--:|
| 24 nodes, rationed | 1.4 | 2,314 | 0 |
| And the crowd remembered | 1.2 | 2,310 | 0 |
| 100 nodes, rationed | 2.1 | 4,344 | 2,425 |
| And the crowd remembered | 1.1 | 2,552 | 0 |

**On a quiet machine,** three turns each of `scripts/bench/many-nodes`. 9e84b483 also gives small streams one home, so not all the gain is from here.

| | 128ae735 | 9e84b483 |
|---|--:|--:|
| 240 processes: CPU s a later GB | 26.2, 24.7, 24.0 | 6.7, 7.4, 7.0 |
| Reads a MiB | 25.8, 24.4, 22.6 | 0.60, 0.61, 0.65 |
| MB/s | 807, 832, 871 | 1,973, 1,827, 1,877 |
| An unchanged 64 MiB, slowest of six, s | 0.26, 0.11, 0.11 | 0.60, 0.61, 0.60 |
| 24 processes: CPU s a later GB | 3.7, 3.7, 3.2 | 2.5, 2.7, 2.4 |
| Reads of any kind, a disk and second | 478, 376, 342 | 78, 72, 60 |
| MB/s | 4,235, 3,956, 4,439 | 4,696, 4,079, 3,552 |
| `bench small`, a second | 2,685, 2,736, 2,763 | 3,389, 3,319, 3,336 |
| Its slowest 1% at half that rate, ms | 19, 21, 17 | 17, 15, 15 |
| 36 puts of a stored 8 MiB, ms | 32 to 117 | 30 to 96 |

## Three fault tests that then failed

- **A commit stayed 5.9 s at a gateway that was cut off:** its own roll call, one of the grid, and a walk. It now gives up in the second.
- **A disk with reads of 500 ms was not replaced.** One test read had overlapped a restore, counted as 247 ms, and stayed the disk's figure. That may now
  rise by a quarter with each test. My first guess, that no second test was prompted, was wrong.
- **Slow sources got 64 MB/s of hard disks, where 90% of 72 is asked.** Without the ration they got 65. If a disk that is writing waits for its next sync
  and does not read, they get 67. But three other overload tests then missed their limits by 1 to 2% ([158](bugs/158-overload-tests-fail-with-other-seeds.md)),
  so that is not merged. In one that was traced, commits waited 2 s for some supernodes to pass a roll call after a freeze. Why is not known.
