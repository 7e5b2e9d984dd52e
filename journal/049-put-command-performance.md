# Performance of `put`: start-up, cloned machines, files and pipes

*2027-01-04*

## The problem

All the work on speed had been steered by `gridvault bench`: one process, with its streams in memory, each of them
different. `scripts/compare` does run `put`, but takes each tool's start-up out of its CPU. So we timed the command
itself, on inputs that the bench never makes, and found four things. Unless they say otherwise, the figures are from a
busy machine.

## Every command took 45 ms to start

A put of 3 KB cost 54 ms of CPU, where it had cost 12 before TLS. Four fifths were AWS-LC, gathering entropy from the
jitter of the CPU before its first handshake. Built without that (fb3815a), it seeds from the kernel, and the put costs
9 ms. For a backup of 64 MB the old start cost about as much as reading and hashing all of it.

The switch is in `.cargo/config.toml`, so a program that uses our crates must set it for itself.

## Clones all sent the same blocks

32 puts of one new stream of 64 MB, begun together, as on the first night of machines made from one image. It compresses
to 30 MB.

| | MB sent by all | Seconds | The next night: MB | Seconds |
|---|---|---|---|---|
| Before | 583, 723 | 0.94, 0.81 | 36, 50 | 0.27, 0.31 |
| After (6570bb2) | 39, 38 | 0.43, 0.45 | 4.9, 3.7 | 0.30, 0.23 |

A client put off the leaves that another had announced, but only until it had nothing else to do. Clones have nothing
else to do within milliseconds. Now one goes on asking, every 20 ms, for as long as sending the leaves would take at
10 MB/s, and 0.7 s at most. That is what a dead announcer now costs. For a leaf or two it does not wait at all.

## A file was read by one core

Reading takes three times as long as cutting, and both were done in turn. Since 1abd065 each job reads its own part of a
file first, and then waits its turn only to cut. A later night of 1.5 GB went from 2130 and 2005 MB/s to 2966 and 2607,
for the same CPU.

The window now fills before anything has been compressed, and `put` peaked at 122 MiB where it had at 110. So there are
18 MiB of compressed blocks in flight, not 20. A file that grows ends where it was first seen to, although a later job
may have found more.

## The two ends of a pipe took turns

The kernel holds a pipe's lock while it copies. A fifth of the time of `cat | gridvault put` was spent spinning on it.
In a bare reader of 1.5 GB from `dd`, in seconds, three runs each:

| The writer's blocks | `read` | `splice` to a pipe of our own, then `read` | `tee` to it, `read`, then drop |
|---|---|---|---|
| 128 KiB | 1.11, 0.83, 0.79 | 0.68, 0.63, 0.69 | 0.73, 0.72, 0.76 |
| 10 KiB, as from `tar` | 1.10, 1.06, 1.75 | 0.73, 0.80, 1.02 | 0.82, 0.84, 0.86 |
| 1 MiB | 1.29, 0.76, 0.61 | 0.68, 0.60, 1.02 | 1.57, 0.79, 0.74 |

`splice` is the fastest, and is not safe: a writer that uses `vmsplice` may fill its pages again once they have left its
pipe, and we would store the wrong bytes under a right hash. So it is `tee` (99ab8b9).
[Earlier](036-client-request-batching.md) we had found no gain in a second pipe, with `tar` as the writer and a machine
that was too busy to show it.

On an idle machine, a later night through `put` (e2dec18, then the code of 99ab8b9, which also has the new start and
beat):

| The writer's blocks | Before | After |
|---|---|---|
| 128 KiB | 1.10, 0.92, 0.88 | 0.76, 0.83, 0.71 |
| 10 KiB | 1.48, 1.41, 1.30 | 1.14, 1.18, 1.18 |
| 1 MiB | 1.11, 0.89, 0.83 | 0.74, 0.82, 0.69 |

## Not kept

Whole-program optimisation (fat LTO, one codegen unit) took the grid from 0.77, 0.82 and 0.72 CPU s/GB to 0.78, 0.75 and
0.70, and the build from 1.5 minutes to 7.
