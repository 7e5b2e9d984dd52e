# What limits one stream of new data

*2027-01-05*

## The problem

One stream of new data should run at about 1,100 MB/s in 128 MiB, and ran at 505 to 550. **It is still missed, and
nothing that was tried for the rate is kept.**

## The limits, one behind the other

`put` of 2 GB (1.5 GB in the first row) on 16 local nodes and a quiet EPYC without AVX-512. The figures are single runs,
from three sittings. A thread's load is its share of one core.

| | MB/s | Client's MiB | The busiest gateway thread |
|---|---|---|---|
| As it was (ae097b90) | 533, 548 | 102, 107 | |
| Compress at once, and limit only what is being sent | 535, 572, 642 | 111 to 115 | 0.73 |
| And a window of 72 MiB | 677, 689 | 165 to 184 | 0.85 |
| Or three gateways in turn, with 36 MiB (ecf36c45) | 614, 630, 637, 641, 650, 655 | 114 to 122 | 0.40 |
| The same, with the grid in memory | 841 | 111 | 0.46 |
| Three gateways, 72 MiB, and three threads for the connections | 798, 905 | 170 | 0.54 |
| The same with 144 MiB | 798, 933 | 256 to 278 | 0.52 |

1. **The window.** A write took 41 ms, and a wave 85 ms from its query to its last leaf. At that delay 1,100 MB/s needs
   over 90 MB of the stream in flight.
2. **The gateway's thread,** which decrypts and encrypts every byte, is full at about 700 MB/s.
3. **The grid.** With both out of the way one stream gets 800 to 930 MB/s, and eight clients together get 950 to 1,020.

ecf36c45 gains a sixth. But it costs the client a tenth more CPU for new data, probably because more threads meet at
the allocator's one lock. A backup then feels the failures of three gateways, and two of the simulator's overload tests
failed while it was in. It also took up to 143 MiB on real files. So it was removed (0330a989).

## Real files break the limit on memory

Generated data took 108 MiB. But the first night of a tar of Debian's files took 122 to 130 MiB, and a sparse image of
them 133 to 137. The source's buffers and the heap each grow to their own peak, which is about a window, and real data
changes between stretches that fill the one and the other.

Counting the unfinished segment in the window (ec38be4c) saved only 2 to 6 MiB, and was removed. Counting compressed
bytes twice saved about 10, and cost a fifth of the rate. What is kept is smaller jobs, and half the read-ahead for a
disk (b2ee26a0). In two runs on a busy machine the image then took 125 and 127 MiB, noise 104 and 106, and the tar 124
and **130**. So despite that commit's title the limit is not always kept. Next to try is a pool that keeps only six
spare buffers: beside ecf36c45 it saved up to 13 MiB, but we did not measure what its page faults cost a pipe.
