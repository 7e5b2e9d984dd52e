# The client's backup pipeline

*2027-01-04*

> **Partly overturned.** Queries and writes now go in large batches, and a block is let go once it is written
> ([036](036-client-request-batching.md)). A file is read on several cores ([049](049-put-command-performance.md)), and
> a restore uses three gateways in turn ([054](054-restore-direct-io-and-read-ahead.md)).

## The problem

One stream of any size must use many cores in under 128 MiB, send no block twice, and keep its receipts alive through
idle input and failing writes. Thousands of small backups must fit in one process. The same code must run in the
simulator.

## Choices

These were weighed on paper, and only the chosen side was built.

- **The tree is grown ahead of the grid.** Addresses need no receipts, so every pointer block, at any height, becomes an
  independent job as soon as it is cut. The alternative, a stage for each level that waits for receipts in order, lets
  one slow write hold up all that follows.
- **One ledger does three jobs.** A block is in it from when it is cut until its parent is stored. That is the set to
  renew; it is where a repeated block is noticed before the grid could know of it; and it is where a job waits for a
  block that another is sending. A cache of recent addresses was not needed: whatever has left the ledger is a hit.
- **Raw data is let go after the query, not after the write.** Keeping it until the pointer block is stored would allow
  any expiry to be recovered from, but would make the window wait for two syncs on every later night. What was sent is
  kept, compressed. What was a hit can be asked for again. A stream under 1 MiB is kept whole and simply starts again.
- **Jobs take turns with the cutter, and then hash.** Cutting is sequential but many times faster than hashing, so one
  pipe can feed several cores, and each byte is hashed by the core that has just scanned it.
- **A client keeps to one gateway.** Spreading each client's calls over all would make every backup feel every failure.
  Each shuffles its own list, so the clients of a dead gateway scatter.
- **The timeout belongs to the operation, not the call.** Any call that succeeds resets it, except those that only keep
  receipts alive. Time for which the process itself was asleep is mostly not counted.
- **Pointer blocks give each child's height.** Without it a reader cannot tell leaves from subtrees until it has fetched
  them, and so cannot bound its read-ahead. One height for the whole block would forbid joining streams.

## What a later night costs

`gridvault put` of a 1.3 GB file that the grid already has, from the page cache. The machine was overloaded by other
work throughout (a load of 17 to 150 on 32 cores), so rates mean nothing and CPU times are noisy. Each figure was taken
beside a bare program that only reads, scans and hashes the same file, which took 0.6 to 0.85 CPU s per GB.

| | CPU s per GB |
|---|---|
| A thread reads; each job hands the cutter back to the put, which starts the next (f17fb47) | 1.5 to 2.0 |
| Jobs read for themselves and take turns with the cutter (cdc223c) | 1.4 to 1.55 |
| With glibc's allocator tuned (de20bc2), and on a real grid where the others used one in memory | 0.9 to 1.2 |

The guess that the reading thread's cold cache was most of the gap was wrong: moving the read into the job gained about
a tenth. A profile of cdc223c gave 28% to the kernel's read, 21% to BLAKE3, 8% to cutting, 5% to copying leaves that
span two pieces, and 13% to futex calls; the threads that run the put and its connection took 24% in all. Jobs of 2 or
4 MiB saved about another tenth, for 5 to 25 MiB more memory, and were not kept. Still to try: mapping regular files
instead of reading them, and reading them on several cores.

## Memory

The worst case is incompressible data and a slow grid (here 100 ms a write), when the window is full and each block is
also in a message. With a window of 48 MiB the process peaked at 154 MiB. With 32 MiB it was still 136, because each
thread's malloc arena grew to its own peak. With one arena and no trimming it is 89 to 96 MiB, with a sixth of the page
faults. That takes the command's one `unsafe` call, to `mallopt`.

On 16 real nodes, a stream of 10.6 GB from a pipe, 8% of it new, went in at a peak of 82 MiB while a collection ran
through five epochs, and came back identical at 40 MiB.
