# CPU on the write path: context switches and group commit

*2027-01-04*

> **Partly overturned.** The fixed group commit interval of 10 ms now follows the number of streams
> ([048](048-adaptive-group-commit.md)), and was then removed ([103](103-removing-the-beat.md)).

## The problem

A later night cost the grid 1.6 to 1.7 CPU s/GB against a target of 0.25, and a first night 9 to 14 against 3. In the
profile of a later night, decompressing and hashing were under 2% of the time. Over a quarter was in two kernel
functions that switch and wake threads: some 25,000 switches a GB, at about 20 µs each on a virtual machine.

## What was tried

The switches are in 0a3d8ed, as variables in the nodes' environment, and the figures are from drafts of it. 16 nodes on
32 quiet cores, no TLS, `bench night --size 3GiB --nights 5`, three runs each. The grid's CPU s/GB:

| | First night | Later nights | Kept |
|---|---|---|---|
| Four threads a node | 8.06, 5.91, 6.29 | 1.15, 0.86, 0.95 | |
| Two (`XT=2`) | 5.83, 5.59, 5.54 | 0.88, 0.88, 0.86 | |
| One, on which the rest build | 5.26, 5.17, 5.38 | 0.78, 0.75, 0.77 | yes, when nodes share a machine |
| Verifying on the thread that got the request (`XI`) | 4.91, 5.31, 4.86 | 0.76, 0.79, 0.73 | yes, up to 1 MiB |
| glibc keeps what is freed | 4.83, 5.29, 4.76 | 0.79, 0.78, 0.73 | yes, and gives it back when idle |
| A nap of 300 µs before each wait, to take several messages at once (`XN`) | 5.47, 5.56, 5.49 | 0.74, 0.79, 0.77 | no |
| The journal does not wait 2 ms for the rest of a beat (`XG=0`) | 5.35, 5.46, 5.37 | 0.79, 0.80, 0.77 | it waits |

`SCHED_BATCH`, so that a node that wakes does not push a client off its core, saved about 5% and lost as much rate with
64 clients. Not kept. Uploads and fragments are no longer copied out of their messages; that was not measured apart.

### The beat

A batch costs 24 messages and 12 syncs whatever is in it. With one in flight, batches fill by themselves only once the
grid is saturated. So a busy chain now holds bulk writes until the wall clock reaches a multiple of 10 ms. All leaders
then send together, and a disk gets its batches in time for one sync. Small backups say so (`Pace::Prompt`), and never
wait.

| MB/s, and the grid's CPU s/GB | No beat (`XB=0`) | 10 ms |
|---|---|---|
| 64 clients, later nights | 5411, 5763, 5437; 0.89, 0.84, 0.88 | 5401, 5290, 5184; 0.79, 0.79, 0.83 |
| 8 clients, later nights | 4109, 3814, 4093; 1.06, 1.03, 1.00 | 3958, 3768, 3337; 0.86, 0.88, 0.99 |
| One client, later night | 1988, 1961, 2023; 0.94, 0.91, 0.97 | 1858, 1875, 2037; 0.82, 0.87, 0.80 |
| One client, first night | 590, 585, 605; 9.44, 9.38, 9.44 | 539, 534, 515; 7.26, 7.23, 7.26 |

It saves 8 to 23% of the grid's CPU and **costs 3 to 11% of the rate**, since these short runs are bound by their
largest stream, and that by its window. Beats of 25 and 50 ms saved no more, and cost 8 and 19% against one of 12. It
stays: a real night has thousands of streams, none of them in a hurry, and disks on which a sync is the scarce thing.

## Wrong guesses

- That the beat would be most of the gain. With a client that made one call for each 4 MiB it changed nothing (1.52 to
  1.48): queries were the larger part. Halving the cost took [the client's waves](003-client-backup-pipeline.md) and one
  thread.
- That more threads cost nothing while they sleep. Tokio wakes a sibling whenever a worker has two tasks ready.

## What bounds it now

In a later night, a third of the grid's time is in `writev`, `recvfrom`, `epoll_wait` and futexes, and an eighth in
writing and syncing files. Decompressing and hashing are 8%. The 7% of the bytes that are new cost about 0.35 s for each
logical GB at the first night's price, which alone is over the target: each crosses three sockets. The rest is some
3,000 calls a GB. A client that sent to leaders directly would save one crossing, at the price of a connection to every
node.
