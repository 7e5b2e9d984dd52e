# 3923. What bounds one stream

**The problem.** One stream of new data ran at 500 MB/s however many cores were idle, and a later night at 2,200. A wider window had been tried in vain.

Figures are for a cached file of 2 GiB, 16 nodes in memory, and 12 cores of a busy machine. They come from one build with switches, which printed the time of
each batch, wave and write. CPU is in s/GB, client and grid.

## New data: the gateway's thread

With a window of 96 MiB in place of 36, a write took 106 ms in place of 33, and the rate rose only from 602 to 631 MB/s. So a queue had grown in front
of something serial. A profile by thread showed it: the gateway's one network thread, which opens and seals every byte. A node of a local grid has
only one, and on any node a connection is one task. The cure should be to send a bundle to its leader's node.

**That was not enough.** With those shortcuts and writes of 8 MiB, new data took 10.7 CPU s/GB against 12.6 for 9d180e52, but ran at 473 MB/s against 403, in two
runs on a very busy machine. A window of 60 MiB with waves of the same size gave 457 and took 180 MiB, so it was not kept. With 84 MiB and two threads for the connections
it was 493, at 9.0 CPU s/GB and 202 MiB. The stages before the writer were idle most of the time. The likely bound is the writer's 28 MiB for compressed
blocks, which now holds only four writes. The switch that was to raise it turned out not to be in that build, so this is untested.

## A later night: a wait at the end, the scan, and a lock

| Change | MB/s | CPU | MiB |
|---|--:|--:|--:|
| None (median of 6 nights) | 2,521 | 1.45 | 84 |
| All three below (6 nights) | 3,569 | 1.40 | 100 |

- **The commit took 144 ms of 880.** Its roll call found disks that had just synced, and so waited 150 ms for their next sync, to spare each a seek. Only a hard
  disk now waits. Alone: 1,970 to 2,700 MB/s, in two nights each on a noisy machine. The 150 ms explain about half of that.
- **Six jobs scan a file, not four.** Alone: 2,500 to 3,000.
- **Four arenas, not one.** The client made 10,000 voluntary switches a GB, and 1,700 with any other allocator: they were waits for `malloc`'s lock. Alone:
  3,100 to 3,400 MB/s, and for new data 592 to 667. `backup` of 55,000 small files takes 4.7 CPU s in place of 5.6, for 35 MiB more. A restore gained nothing, and keeps one arena.
  So does stdin, which few threads read.

## No gain

| Tried | Outcome |
|---|---|
| Scanning on while the base is read | 3,388 MB/s against 3,569, though the scan stood still for 15% of the time |
| The connection on a thread of its own | 2,972 against 3,114, and for new data 626 against 592 |
| tcmalloc, jemalloc or mimalloc, in client and nodes, by `LD_PRELOAD` | 6, 4 and 2% less CPU for new data, in two runs, for 25, 60 and 100 MiB more in the client. Part of it is the lock. |
| A stack of freed buffers of 16 KiB for each thread, for TLS's records | 3% less CPU, which does not pay for an allocator of our own |
