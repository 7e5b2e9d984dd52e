# Write throttling at an overloaded gateway

*2027-01-04*

> **Overturned.** Writes are now admitted by measured delay ([102](102-admission-by-measured-delay.md)).

## The problem

Among 64 first nights at one gateway, a small backup took 650 ms and not 7. With 1,024, `scripts/crowd` did not end.

Admission lets 192 MiB of writes in, and all of it went on to the leaders at once, into the sockets and run queues that
a small backup has to pass several times. And a write that admission turns away has already delivered its stream's
window, a MiB, to be decrypted. Its client came back within half a second, so a large enough crowd left the gateway no
time.

## What was tried

A *turnstile* for writes over 512 KiB, of two widths, and a pause from 0.5 up to 16 s for a client that is told of
overload. The two were not measured apart. 16 nodes on tmpfs and 16 cores of a **busy** machine, with the small backups
begun after 4 s. Each figure is one run, so they show only what is large.

| | 64: median ms | Slowest 1% | MB/s to the disks | 1,024: median ms | Slowest 1% | MB/s | Largest node, MiB |
|---|---|---|---|---|---|---|---|
| Before | 745, 642 | 1178, 1112 | 461, 515 | not ended in 40 s | | | |
| 24 MiB | 136, 195 | 281, 408 | 364, 373 | 3402 | 4609 | 171 | 1295 |
| 48 MiB | 279, 381 | 556, 648 | 426, 455 | 684 | 1279 | 208 | 1269 |

## The choice

48 MiB. The narrower one is kinder to small backups, but takes a quarter of the gateway's rate; this takes a tenth. With
64 clients over all 16 gateways it cost nothing (536 and 719 MB/s, against 494 and 660 before).

A write waits at the turnstile for half a second at most. Otherwise a gateway that is cut off would let its clients find
that out one turn at a time. That half second is added to their stall.

## What is left

Small backups are still 40 times slower in such a crowd, and 1,024 clients halve the rate of a gateway with one thread,
and take it to 1.3 GiB. The design's load is 50 clients a gateway, with a twentieth of the bytes new.

## Later: narrow only when it matters

Single runs again, with 64 first nights at the gateway, on tmpfs and a busy machine.

| | Small: median ms | Slowest 1% | MB/s to the disks |
|---|---|---|---|
| 48 MiB, as above | 116 | 280 | 509 |
| A connection yields after each 90 KiB that it reads | 130 | 270 | 514 |
| Small writes take the lane of queries (8fdef46) | 120 | 251 | 450 |
| 24 MiB | 69 | 137 | 496 |
| 48 MiB, but 24 for a second after any small backup (15d5a1e) | 54 | 107 | 517 |

The guess above was wrong: small backups do not wait in sockets or run queues. They wait for batches, which are as long
as what is in flight makes them. The last was kept. With 1,024 first nights it gave 212 and 399 ms.
