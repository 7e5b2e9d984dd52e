# The client's pipeline

## The problem

One stream of any size must use many cores in under 128 MiB, send no block twice, and keep its receipts alive through
idle input and failing writes. Thousands of small backups must fit in one process. The same code must run in the simulator.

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
- **A job cuts, hands the cutter on, and then hashes.** Cutting is sequential but many times faster than hashing, so one
  pipe can feed several cores, and each byte is hashed by the core that has just scanned it.
- **A client keeps to one gateway.** Spreading each client's calls over all would make every backup feel every failure.
  Each shuffles its own list, so the clients of a dead gateway scatter.
- **The timeout belongs to the operation, not the call.** Any call that succeeds resets it, except those that only keep
  receipts alive. Time for which the process itself was asleep is mostly not counted.
- **Pointer blocks give each child's height.** Without it a reader cannot tell leaves from subtrees until it has fetched
  them, and so cannot bound its read-ahead. One height for the whole block would forbid joining streams.
