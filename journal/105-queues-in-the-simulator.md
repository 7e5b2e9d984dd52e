# Queues in the simulator

*2027-01-05*

## The problem

Under load the grid took its own queues for failures, and 50,000 seeds had never shown it. They could not: a simulated
message, computation or disk job took a short random time, however many others there were. `congest` and `Sluggish`
made everything late, but by a set amount, so more work never made it later. A collapse is that very feedback.

## The model

A `Shape` may give its nodes `Hardware`: cores, a link and disks, each of which serves its users in turns of 1 ms, or of
one disk operation. [testing.md](../docs/testing.md#overload) says what costs what. Without `Hardware` nothing changes:
seed 5 had the same trace hash before and after.

| Question | Options | Choice |
|---|---|---|
| The order of service | One first-come queue for each resource is the simplest. But a heartbeat would then wait behind all bulk work, which no kernel does, and no design could pass. | Round robin, with first-come queues where real machines have them: a connection, and a pool of threads. |
| The cost of a job, which is a closure that sends its own result | Change `Job` to return its result for later delivery; charge the cost to the next job; or run it, and hold back the tasks that it wakes. | The last. The shipped code stays as it is, and a commit waits for its own sync. A task that something else wakes sees the result early. |
| The bytes that a computation covers | Guess from the request; or have the code say. | `erasure.rs` logs the bytes that it codes, at the `trace` level. They stand for the hashing too. |
| The size of the data | At real sizes, one run would hold gigabytes in memory. | A 64th, with every rate and limit to scale and all times real. A run takes 2 to 10 s of CPU. |

Scaling has a price. Addresses, receipts and manifests keep their size, and so cost 64 times too much, and each new size
limit in the code must be scaled too. One that was not let simulated clients send writes of 14 MiB to scale.

## The collapse, on the code of 3f35cf9

Sixteen nodes, and 24, 48 or 192 clients that start at once. Rates are to scale. A backup fails after 60 s without
progress. Fourteen of the 15 tests in `tests/overload.rs` failed.

| Hardware | Load | MB/s | Terms ended | Times sent | Lookups: slowest 1% | Failures |
|---|---|--:|--:|--:|--:|--:|
| Short of CPU (63 MB/s at best) | 0.5 | 26 | 0 | 1.00 | 0.24 s | 0 |
| | 1 | 45 | 0 | 1.00 | 0.37 s | 0 |
| | 4 | **6** | **204** | **4.03** | **4.1 s** | **220** |
| 100 IOPS (63 MB/s at best) | 0.5 | 28 | 0 | 1.00 | 0.02 s | 0 |
| | 1 | 46 | 0 | 1.00 | 0.03 s | 0 |
| | 4 | 64 | **8** | **1.31** | 0.17 s | 0 |
| 100 IOPS, 512 supernodes on 20 nodes, one killed | 192 writers | **4** | **865**, of which 307 were due | **5.16** | **21 s** | **170** |

A disk that turned ten times slower lost its 12 slots and got them back: 36 terms in 80 s. A token with a sixteenth of
another's data finished after it.

Real processes do the same. With 16 nodes pinned to one core, 200 writers brought 120 MB/s down to 64, ended 19 terms,
sent each byte 2.56 times, and made lookups wait 22 s.

## Wrong guesses

- **That four times the load would be enough.** With 96 clients for 6 s each, the old code ended no term and kept its
  rate. It took 192 clients for 10 s, probably because only then do queues outlast the clients' timeout of 15 s.
- **That a disk of 100 IOPS makes 100 syncs a second.** The simulated one does. On ext4 a sync took nine operations, so
  the simulator passed a case that [real machines failed](106-overload-on-separate-machines.md).
