# A later night in the client: freeing unchanged leaves early

*2027-01-05*

## The problem

A later night from a file should take a third of borg's CPU, client and grid together. It took half: 1.25 s a GB in the
client and 0.90 in the grid, against 4.3. We expected to find most of the client's share in copies, fresh pages and
wake-ups. **That guess was wrong, and the targets are still missed.**

This is `put` of 1.5 GB at ae097b90, of which 7% of the leaves are new, on a quiet EPYC without AVX-512. It took 1.0 s a
GB, and 0.64 when nothing had changed.

| Of the client's time | From a file | From a pipe (400 MB, 1.3 s a GB) |
|---|--:|--:|
| BLAKE3 | 31% | 26% |
| Reading | 14% | 30% |
| Compressing the new leaves | 18% | 11% |
| Cutting | 8% | 7% |
| The thread that runs the put and its connection | 16% | 15% |
| Clearing fresh pages | 0.4% | 0.8% |

On a virtual machine that gives free memory back to its host, fresh pages took 23%. So memory costs time there, and not
on an ordinary server.

## What was kept

A leaf's data was held until the gateway had derived its receipt, in case it refuses and the leaf is lost (R10). That is
some 50 MiB of buffers, for data that is nearly always dropped.

| Option | |
|---|---|
| Free it at once, and read it back from the grid if need be | A loss during a backup would fail it. Today the backup heals it. |
| Derive every leaf's receipt ahead of the stream | By our estimate 0.19% of the stream on the wire, where 0.1% is allowed. |
| Batches of 4 MiB instead of 12 (built, with smaller jobs) | 64 to 71 MiB became 55 for unchanged data, for a seventh more CPU. |
| **Free it at once, and read the file again if need be** (22dfb471) | Only for files and disks. |

The first two were weighed on paper. The last adds one way to fail: the leaf is lost, and the file has changed at that
place in the moment since it was hashed. No root is written then, and the next attempt sees the new content.

Jobs are now four of 2 MiB, where they were three of 4 MiB (b2ee26a0). These are both changes together, in turn with the
commit before, on the quiet machine. Median (worst) of four runs of
`scripts/bench/compare --workloads night --scale 1.5 --tools gridvault-file gridvault-pipe`:

| | | MB/s | CPU s/GB | Of it, the grid | The 8 clients' MB |
|---|---|---|---|---|---|
| A file | before | 4303 (4050) | 2.52 (2.65) | 1.04 (1.05) | 705 (720) |
| | after | 4741 (4131) | 2.45 (2.48) | 1.00 (1.04) | 447 (453) |
| A pipe | before | 3443 (3047) | 2.91 (3.09) | 1.09 (1.14) | 678 (683) |
| | after | 3722 (3448) | 2.87 (2.94) | 1.07 (1.11) | 639 (648) |

The CPU gain, 3%, is within the spread, and would not pay for 130 lines. We kept it for a third less memory on a
production server, and a rate that was higher in every pair of runs. An unchanged tar of 2 GB takes 35 MiB where it took
81 to 95, and a sparse image 43 where it took 111 to 117. On the machine with dear pages, which was busy, the client's
CPU for 400 MB went from 0.94 (1.00) to 0.87 (0.90) s a GB, in five runs each.

## What was not kept

- **Predicting cuts from the base.** Not built. In a small test with AVX-512, cutting takes 0.03 s a GB on generated
  data and 0.05 to 0.09 on a tar of Debian's files, so 4% of a night is the most to gain. Nor could it be exact: a base
  may have been cut by another rule, and only the chunker can tell.
- **A search for ties of our own,** in place of `memmem`: 0.058 against 0.088 s a GB on one third of that tar, 0.059
  against 0.052 on another, and 0.047 against 0.031 on generated data.
- **Faster settings of zstd,** on leaves of 66 KB. Times differed by a quarter from run to run, and sizes are exact.
  Level -1 was a seventh to two fifths faster, but left 4% more bytes of generated data, 11% of binaries and 22% of
  source code. A step of 2 left 0.2%, 4% and 5% more. A compressed GB costs the grid about 14 s, so 5% more bytes undo a
  sixth less compressing. Noise needs no test of its own: a whole first night of it costs the client 1.2 user seconds a
  GB.
- **A heap in huge pages** for `put`: 1.01 s a GB, as without.
- **A plain `read` of the pipe,** without `tee`: 1.22 and 1.28 s a GB against 1.36 and 1.46, but 1260 MB/s against 1670.

## The bound

Reading, cutting and hashing are 0.53 of the client's 1.0 s, and compressing 0.18. Each new GB also costs the grid about
6.9 s, which is 0.5 for this night. That makes 1.2 s a GB with no call, cipher or wake-up in the client, for one large
stream, where the target is a third of borg's 3.6 for the same. A pipe adds 0.25, against a target of 1.43. So what is
left to gain is in the grid's cost for a new byte.

From a pipe, one stream of 2 GB ran at 1630 to 1910 MB/s with any window, number of jobs or depth of the queue that we
tried (and once 1510, on a busy host). Ten times borg is 2080. The thread that reads the pipe needs 0.39 s a GB, which
would allow 2500. We infer that the writer and the pipe's lock take the rest, and did not measure the writer alone.
