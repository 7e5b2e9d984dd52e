# What lookups wait behind

*2027-01-05*

At four times the load on fast disks, the slowest 1% of lookups had taken 1.0 to 2.2 s on machines of one core.

## What was measured

Twenty such nodes. With one machine of four cores for the clients, that machine was the limit, at about 580 MB/s. The nodes
were a third to half idle, and the slowest 1% took 0.27 to 0.46 s. A second machine of eight cores saturated some nodes,
at 670 to 730 MB/s.

| With saturated nodes | Slowest 1%, s |
|---|--:|
| A round trip that only the kernels answer | 0.03 to 0.06 |
| Lookups from a machine that sends no load | 0.55, 0.55, 0.65 |
| Lookups from the machine of four cores | 0.52, 0.75 |
| Lookups from the machine of eight cores | 0.77, 1.43 |

So it is not the network. A node's one thread for the network and the protocols ran for 9 to 13% of the time, and waited
for the core for another 23 to 67%. These machines' own networking takes nearly half of the core, some of it at a higher
priority. A lookup has connections of its own, but its tasks queue on that thread with those that move bulk data, at
the gateway, the leader and nine peers. That last step is inferred. The busiest clients' machine adds as much again.

## What was tried

Having tokio look for new input after every 2 tasks, where it does so after 61. The machine without load then saw 0.47 and
0.32 s, but the busiest still 1.16 and 1.06 s, and the rate was 590 MB/s. Not kept.

## What is left

A thread of their own for heartbeats and lookups would let the kernel run them first. Between nodes they have lanes that
could be moved there. A client's calls share one connection, and would need a second.
