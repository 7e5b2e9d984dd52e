# 1800. A restore fetches its deltas ahead

**Problem.** After six nights a restore cost a tenth more CPU than at 128ae735, and from hard disks one of uncompacted deltas ran at 0.70 of its rate. The target was 0.8.

**Cause.** Only a delta names its bases, so each batch of 12 MiB took a read for each link of its chains. Each was a message to most nodes, and too small for the disks to
read ahead. The profile was flat, but counts showed it: for 0.4 GB the grid made 6,170 sends and 8,800 context switches, against 4,830 and 6,270. A database with tiny deltas
was far worse than that benchmark. Its fragments have 40 bytes and seldom touch, so 0.4 GB took 72,000 calls of `pread`, in requests of 64.

| Change | What it spares |
|---|---|
| Pointer blocks show which leaves are deltas. The client fetches those in groups that span many batches, one group ahead. | A batch takes one read, in which whole bases lie beside their old neighbours. |
| A request is limited to 64 runs of neighbouring fragments, in place of 64 fragments. | A holder mostly gets one message. A fresh GiB went from 13,300 context switches to 8,000. |
| Short stretches that lie close together share a `pread`. | With the larger groups, that database's 72,000 became 6,100. |
| A long restore begins with one small batch, in place of three. | Those had 25 leaves each, which is too few to be read ahead. |

## Measured

All on a machine at a load of 40 to 90, with builds without link-time optimisation. Counts do not depend on the load. The CPU figures include daab02cf, which spares a peer's reply a copy.

The workload of `scripts/bench/hard-disks --seed 90210`, with both newer programs on the same disks: MB/s of each run, and reads a MiB.

| | 128ae735 | 259f3494 | 23591199 |
|---|---|---|---|
| **Deltas, not compacted** | 50, 48; 30.0 | 36, 33; 40.5 | **45, 47, 46; 31.2** |
| **The same with a secret,** written by `put`; 128ae735 has none | 69, 66, 65; 21.9 | 46, 50; 28.4 | **60, 63, 60; 21.4** |
| Deltas after `gc` | | 107; 10.3 | 135; 8.7 |
| The same, all 64 at once | 251; 6.1 | 243; 5.1 | 428; 2.8 |
| `--whole` after `gc`, all 64 at once | 251; 6.1 | 412, 381; 3.4 | 448, 490, 464, 455; 2.6 |

The last is 1.8 times 128ae735, and **still misses its 2**. It uses only about 70% of the disks' seeks, so a quiet machine may do better.

| The grid's CPU s a GB | 259f3494 | 23591199 |
|---|--:|--:|
| `compare --workloads restore --nights 6`, median (worst) of three: fresh | 2.43 (2.63) | 2.16 (2.31) |
| The same, aged | 3.37 (3.47) | 2.52 (2.65) |
| `restore` of a directory of databases after six nights, cached, six runs | 4.3 (4.6) | 2.7 (2.8) |
| S3's GET of a fresh GiB, one run, in CPU s | 1.88 | 1.88 |

With the clients, the aged restore went from 6.04 to 5.25, and the fresh one from 4.54 to 4.62. A `get` of such a database holds about 10 MB more.

## What failed

- *The walk waited for each group.* That reached 42 MB/s and 33.7 reads. But where every leaf is a delta nothing overlapped, and a database fell from 250 MB/s to 160.
- *Groups as tasks* mended that, and fell back to 37.7 reads. Our guess is that the wait had let the first calls grow by accident. Beginning with one batch came from that; its
  own gain was not measured apart from the next change.
- *A group began anew with the batch that it did not cover,* so some deltas came twice. Groups are ranges of the stream, and a batch may use two.
- *Tiny deltas would make a slow link seem fast,* we thought, so the pacing counts their real bytes. A test at 256 kbit/s passed without that too, and was not kept. Its first form asked for a
  leaf each minute, which a short restore misses: its first three batches have 1 MiB each.
