# The bound on a restore's CPU

*2027-01-05*

A restore should cost no more CPU than borg's, which is 2.7 to 3.0 s a GB. **It is still missed, and no code was kept.**
This is `get` of 1.5 GB at ae097b90, from a cold cache into a pipe to `cmp`, on a quiet EPYC without AVX-512. It took
2.1 to 2.2 s a GB in the client and 2.7 to 3.1 in the grid.

| Of the client's time | | Of the grid's | |
|---|--:|---|--:|
| Decompressing | over 30% | The cipher, three times for each byte | 18% |
| BLAKE3 | 14% | Copies in our process, most around TLS and gRPC | 14% |
| Writing the pipe | 22% | The disks' threads | 21% |
| The connection, of which the cipher is 8 | 22% | Copies into and out of sockets | 6% |
| | | Both checksums | 2% |
| | | Clearing the replies' buffers | 2% |

The rest is wake-ups, the network stack and the allocator. Nothing is decoded while the nine data slots answer.

## What was tried or weighed

- **Letting a full pipe drain by half** before writing more (792a9706). The profile gave 7% of the client to waking the
  writer. With `cmp` as the reader, waits fell from 38,000 to 2,700 for 565 MB, but the CPU stayed: 0.85, 0.87 and 0.89
  s before, and 0.82, 0.87 and 0.94 after, on a busy machine. Three other readers gave the same. So most of that 7% was
  probably the profiler's own cost, and the change was removed.
- **A gateway that holds part of the bundle.** Not built. It has one fragment of nine, so it saves a ninth of one of two
  hops, which is under 3% of a restore. The client would need a connection to most nodes.
- **Reading fragments from the peers,** with no gateway. Not built. The client would receive as many bytes as now, and
  also put them together. The disks' threads and one sending side are about half of the grid's time. So it would take
  about 3.6 s a GB, and miss too. It also needs a public API for fragments, and the map and the hedging in each client.
- **Checking only the payload's digest** unless it fails. That would save 1% of the grid's time.

The client alone costs three quarters of what borg does, for the same work and a connection. That leaves the grid 0.7 s
a GB, and its disks' threads alone take 0.6.
