# 1541. Deltas at a lower CPU cost

**Problem.** With deltas on by default, a later night cost more CPU than at 128ae735 ([1221](1221-the-clients-cache.md)). The client took 1.05 s a GB
against 0.78 with `--whole`, and 0.66 against 0.35 for an unchanged file. Some nights also made 500 calls to supernodes a GB, where `--whole` made 120.

## The changes

Single runs of `bench stream` of 1 GiB on 16 nodes, at a load of about 100. CPU times there differ by a third from run to run; counts do not depend on the load.

| Cause | Cure | Before | After |
|---|---|--:|--:|
| Each night read, checked and wrote all sums, 40 MB a GB | They lie in a heap that a backup appends to. It reads those of a leaf only to make a delta on it. | Unchanged: 0.66 s/GB | 0.35 |
| Once a version had one delta, each batch of the next probed and wrote a few | A backup writes deltas only while they save enough, and a series that has some probes nothing. | 502 calls | 145 |
| Each list went to the home of its last leaf, in a write of its own | It goes with a bundle, or with the night's deltas. | With a secret: 248 to 310 calls | 110 to 122 |
| A leaf was sealed whole, only to be probed and to become a delta | It is not sealed. | A secret added 29 to 46% to a heavy night | 0 to 4%, in a development build |
| Each sliver set up a substring search and a MAC | A plain loop that the compiler vectorises; one AEGIS-128L that is reset | In cache: 0.21 and 0.20 s/GB | 0.09 and 0.10 |
| A restore made a zstd context for each link of a chain, and hashed each | Contexts are kept, and only the chain's end is hashed. Chains are shorter too. | An aged database: 3 times `--whole` | 1.5 |

The heap costs room: up to a third of it is dead. Two backups may append to it at once, since each value has its own MAC.

## By turns, on a quiet machine

`scripts/bench/compare --workloads one-stream --scale 2.67 --nights 3` at ccd39420, on 32 cores without AVX-512. CPU s a GB, clients and grid: the median of three, and the worst.

| | Later night | Of it, the grid | MB/s | All new | Of it, the grid | MB/s |
|---|--:|--:|--:|--:|--:|--:|
| 128ae735, a file | 1.93 (1.93) | 0.86 | 2,387 | 12.4 (12.4) | 7.9 | 583 |
| A file | 1.71 (1.86) | 0.78 | 2,445 | 12.0 (13.3) | 6.5 | 470 |
| `--whole` | 1.41 (1.46) | 0.67 | 3,082 | 11.0 (11.3) | 6.4 | 490 |
| A secret | 1.90 (1.92) | 0.69 | 2,106 | 13.4 (14.0) | 5.6 | 391 |
| An open file, which is read twice | 1.86 (1.96) | 0.77 | 1,860 | 12.5 (12.5) | 6.6 | 436 |
| A pipe | 1.99 (2.04) | 0.84 | 1,599 | 12.5 (12.8) | 6.7 | 457 |
| borg | 3.30 (3.42) | | 219 | 5.0 (5.1) | | 157 |

The sums cost the client 0.9 s for a new GB, which meets their target of 1. A secret adds 11% to a later night, and 25% to the client's part.
**Every target that is a ratio to borg is missed, and so is 8 GB/s.**

| Missed | What accounts for it |
|---|---|
| The client's 0.55: it takes 0.74 with `--whole` | In a profile with AVX-512, of 0.62: zstd 0.14, the kernel's copy 0.09, fingerprints 0.06, page faults 0.04, copies 0.03 and the allocator 0.03. Nothing else has 0.02. |
| The grid's 0.30: it takes 0.67 | The 6.3% that is new costs 0.40 at the price of a first night, which alone is over the target. An unchanged GB makes 35 calls, and cost 0.1 to 0.5 with the idle grid. Fewer requests cannot close the gap. |
| 8 GB/s | At 490 MB/s, the new 6.3% alone would allow 7.8. The put's own thread also takes about a quarter of the client's time. |
| A restore at borg's 2.9: four cold streams take 6.8, and 5.8 at 128ae735 | The grid takes 4.1, and took 3.2. The client's 2.6 has not changed, and includes writing a pipe. To `/dev/null` with AVX-512 it takes 1.5, of which zstd and BLAKE3 are half. |

Three figures are worse than at 128ae735, and we have not found which commit did it: the rate of one new stream, the grid's CPU for a cold restore, and
the 98 MB that a later night's client holds, against 66.

## Tried and dropped

- *A scan that runs 64 MiB ahead* of the put's own task, since its jobs free unchanged data themselves. It is in ccd39420, whose 3.1 GB/s is just what 1221 measured without it.
  The jobs still free the data.
- *Two lanes for the keyed cuts' rolling hash* take 0.44 s/GB for 0.56, on changed data only. *AEGIS-128X4* takes 0.02 for 0.04, with AVX-512 only. Neither was built.
