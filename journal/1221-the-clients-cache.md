# 1221. The client remembers its cuts and names, by keyed fingerprint

**Problem.** On a later night the client spent half of its CPU time on cutting and hashing bytes that it had cut and hashed the night before.

## The design

The plan was to predict each cut from the base's pointer blocks, and to confirm it by a fingerprint. That needs a proof that this chunker cut the base, a
rule for the bytes after a leaf, and a channel from the base's reader back into jobs that run ahead of it. None of that is needed. A cut depends only on the
96 KiB from the leaf's start, which also hold the leaf. So the cache is a memo of one pure function: from that window's fingerprint to the leaf's length and
name. It is exact by construction, no base can mislead it, and it serves sealed streams alike. Its price is that each byte is fingerprinted one and a half
times, and that it takes 0.8 MB a GB where fingerprints alone would take 0.25.

- **Bounded memory.** Records lie in pages of 16 MiB of the stream. A reader holds 16 pages, and finds its place after a jump by a sample of the fingerprints.
- **No locks and no syncs.** Each page has a MAC, and a file that is cut short is valid. So a crash, a full disk or two backups of one key need no rule.
- **Many cores.** A job that is early cuts its piece as if a leaf began there. Two sequences of cuts soon meet, so its turn costs next to nothing.
- **Disks.** A full read leaves its cutting to the same jobs. It used to cut on the put's own task.
- **The second reading** of a device or an open file uses the same fingerprints. It remains, since nothing else shows that the input stood still.

## What each change gains

The client's CPU seconds a GB, on `bench stream` of 3 or 4 GiB with 6.3% new leaves a night, through `put` to 16 local nodes. An otherwise idle AMD EPYC
without AVX-512; the median of three runs, and the worst. Its host had other tenants, and like runs differ by up to a half, so compare only within a block.

| | Later night | Unchanged | Later, pipe | Later, open file | All new |
|---|--:|--:|--:|--:|--:|
| 128ae735 | 1.06 (1.59) | 0.77 (1.05) | 1.35 (1.82) | 1.74 (2.54) | 4.5 (6.5) |
| 605df885: guessed cuts, with no cache | 1.50 (1.51); best 1.10 | 1.07 (1.13); best 0.73 | | | |
| 605df885: the cache, with GMAC | 1.00 (1.38) | 0.59 (0.91) | 1.13 (1.53) | 1.46 (1.99) | 4.9 (6.8) |
| | | | | | |
| GMAC again | 0.92 (0.97) | 0.55 (0.62) | | | 4.6 (4.9) |
| b620e915: AEGIS, whole segments, six jobs | 0.74 (0.74) | 0.37 (0.42) | | | 4.5 (4.6) |
| The same with four jobs, **as it is kept** | **0.68 (0.73)** | **0.35 (0.37)** | | | |
| b620e915, with a search for each leaf of a segment | 0.80 (0.89) | 0.40 (0.42) | | | |
| b620e915, with freed leaves at half their size in the window | 0.84 (0.86) | 0.41 (0.48) | | | |
| | | | | | |
| 128ae735, on a new seed | 1.23 (1.24) | 0.75 (1.15) | 1.50 (1.93) | | 5.0 (5.3) |
| 09edd7f9, with six jobs | 0.87 (0.92) | 0.41 (0.48) | 1.00 (1.16) | | 5.3 (6.1) |

The variants of the second block each had another night of the series, which also ages the base. So their differences are upper bounds.

**GMAC was a wrong choice.** On a processor with AVX-512 it took an unchanged GB from 0.59 to 0.31, so it was merged. On the one above it cost nearly as much
as it saved. AEGIS-128X2 needs only the AES units: in cache it takes 0.03 s a GB, and 0.06 with the narrow instructions. X4 is quicker in cache, and gained nothing
in the product. AEGIS is a MAC whose tags give nothing away, so the hash over GMAC's tag went too. It rests on cryptanalysis, where GMAC has a proof.

**Tried and dropped.** A second thread for the connection, jobs of 1 MiB, a pool of six threads, and a window of 54 or 72 MiB gained nothing. A buffer for each
thread seemed to save 0.05, and eight arenas 0.15 of new data. Both are near the noise, and each took 15 to 20 MiB more.

## The targets that are missed

| | Target | Reached |
|---|---|---|
| A later night from a file | 0.55 | 0.68; 0.56 with AVX-512, on a busy machine |
| From a pipe | near that | 0.1 to 0.3 more. The kernel frees the pipe's pages in the reader's time. |
| One cached file | 8 GB/s | 6.4 GB/s unchanged (3.8 before), and 3.1 on a later night (2.5 before) |
| Memory | 160 MiB | 39 MiB unchanged, 76 on a later night, 113 for new data. Nothing over 4 GiB was measured. |

Of the 0.68, about 0.33 is for the 6.3% that is new, which costs 4.5 a GB. Then 0.21 is the kernel's, mostly its copy, and 0.14 the fingerprints and the
bookkeeping. For new data, zstd is about 55% of the profile, sending 22%, and cutting, hashing and fingerprinting 9%. The cache adds its fingerprint there, and gains nothing.

A later night's reads have no long pause before the last 0.1 s, and a larger window does not speed it up. The put's own thread is busy for over half of the time, and
only it starts jobs. That is the likeliest limit, but moving the connection off it did not help, so it is not shown.

## With deltas, and beside the peers

All figures above are from before deltas. With default settings, which include them, 7d230e42 has no gain over 128ae735 on this stream. Deltas are the only
large change to the client in between, but `--whole` was not run beside it. These are CPU seconds a GB less start-up, clients and grid together, on the same kind
of machine: `scripts/bench/compare --workloads one-stream --scale 1.34`, the median of three runs by turns, and the worst.

| | Second night | Of it, the client | All new | Of it, the client |
|---|--:|--:|--:|--:|
| 128ae735, file | 1.84 (1.91) | 0.99 | 11.8 (12.1) | 4.2 |
| 128ae735, pipe | 2.34 (2.41) | 1.29 | 12.0 (12.9) | 4.6 |
| 7d230e42, file | 2.01 (2.10) | 1.05 | 14.0 (14.3) | 5.7 |
| 7d230e42, pipe | 2.39 (2.48) | 1.28 | 14.1 (14.2) | 5.9 |
| 7d230e42, open file | 2.23 (2.32) | 1.19 | 14.0 (16.1) | 5.9 |
| borg | 3.38 (3.79) | | 5.3 (5.8) | |
| bupstash | 6.18 (7.53) | | 7.3 (7.7) | |
| restic, from conda-forge | 6.13 (7.49) | | 13.6 (13.8) | |

## Other inputs

One run each on a busy machine, the client's CPU seconds. A tree of 29,000 source files with 404 MiB took 2.5 on its first night (borg 5.6, bupstash 4.8 with
its server), 1.3 on its second (2.1, 0.7) and 0.5 on its third (2.1, 0.7). The second night was the worst gap, and [1222](1222-a-changed-file-is-read-once.md) ends it.
Zeros, random bytes, a sparse file of 100 GiB and a tar from a pipe showed no other. Puts of 1 to 8 MiB took 0.03 to 0.13 s on the idle machine, nearly all of it waiting for the grid.

## A mistake

The cache first lay in a folder `gridvault` with a marker, and `backup` left out any such folder. A folder of that name with the user's own files was then marked,
and silently missing from backups. The cache's files have names of their own since 605df885, and only those are left out or deleted.
