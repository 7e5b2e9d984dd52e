# 1952. A roll call waits longer for a sync

After [1840](1840-one-home-for-a-small-stream.md), simulated hard disks took 64 MB/s from slow sources at four times the load. The test asks for 90% of
their capacity. Each variant was built alone.

| | Capacity, MB/s | At four times the load |
|---|--:|--:|
| As it was | 72 | 64 |
| Without 1840, or only without its rule for small streams | 70 | 64 |
| Without the limit on hints and the memory of crowds | | 64 |
| **A roll call waits 150 ms for a sync, not 50** | 72 | 66 |

So 1840 had slowed nothing: it had raised the capacity. Taking it back would have passed the test by making the grid worse. A longer wait for a sync
spares busy disks their reads. Its price is up to 100 ms more for a commit that finds a disk just fallen idle, and has no saved read.
With 100 ms the rate was the same.
