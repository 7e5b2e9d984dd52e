# An attack on the changes since ae097b90

*2027-01-05*

Somebody who had written none of it read each change up to b90d2284 that touches a protocol, durability or what a client
trusts, and tried to break it. No acknowledged block was lost, and no restore differed.

## What was found

- **Failed swaps made etcd's reads grow without bound** ([148](148-a-map-of-any-size-in-etcd.md)). A reader fetched the
  parts that they had left, and only a swap that succeeds deletes those. With a value of 8 MiB, a read took 0.2 s after
  10 abandoned swaps and 2.7 s after 90, against a timeout of 1 s for a member. Mended in 6212a8ac.
- **The fault check did not hold the grid to "never applied".** It judged that answer as it does "expired", so an
  earlier attempt that took effect would have passed. Mended in 663f517c.
- **A replay now needs free space** ([135](135-flushing-hundreds-of-files.md)). In the simulator, other files filled all
  12 file systems, and the nodes were then killed and started. Without tails the grid came back healthy. With them, all
  disks stayed failed and no restore worked until there was room again, and then nothing was missing. A failed disk
  counts as down, so no promise is broken. Not mended; the operator's guide says so.

## What held

- **Tails, with real threads.** The simulator runs a disk's jobs one at a time, so it cannot race a flush with an append
  or a read. A program that was not kept had 12 tasks append to, cut, replace and remove a file each, among flushes and
  direct writes. It stopped the disk at random, and replayed the journal over all, none and some of the unsynced files.
  In 548 stops and 340,000 operations, each file came back as it was before or after the operation in flight.
- **Journals that cannot be replayed.** With 3 to 12 peers' disks full after a power cut, in 24 combinations, no read
  said "lost" and no lookup "not found", and the backup was whole afterwards.
- **The leader's word on the last batch** (R5) was checked by reading only. It rests on two facts: a mount never leads
  one term twice, and the fence reads that word after it has raised the promise, under the lock that acknowledging takes.
