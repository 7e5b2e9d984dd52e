# What a large grid costs, on 120 machines

*2027-01-05*

## The problem

In one run on 240 machines, a node did 61% of what it did in ten grids of 24. The machines' CPU time for a GB rose from
2.8 to 4.8 s, though calls rose only from 307 to 380. And the busiest machine was at 99% while the mean was 56%. The
scripts of that run were not kept, so `scripts/bench/curve` now does the same by a timetable, and records each machine.

## What 120 machines showed

One-core machines, as one grid and as five of 24, in turn. The code is ae097b90 with the counters and switches of
e73bd874. (That commit was rebased, and needs one field renamed before it compiles.) Each figure is a run of 13 s.
The grids with remedies were new, and were measured after the others.

| `night` | MB/s a node | The machines' CPU s a GB | Their load: mean, busiest |
|---|---|---|---|
| Five grids of 24 | 266, 261 | 1.89, 1.94 | 50%, 89 and 96% |
| One of 120 | 229, 225 | 2.21, 2.31 | 52%, 93 and 90% |
| Five of 24, and each client has a gateway to itself | 262 | 1.95 | 51%, 90% |
| One of 120, the same | 232 | 2.31 | 53%, 90% |
| One of 120, with four times the supernodes | 237 | 2.32 | 55%, 93% |
| One of 120, with CUBIC in place of BBR | 233 | 2.14 | 50%, 98% |
| One of 120, where a bundle avoids a leader that has 1 MB of writes in flight | 239 | 2.06 | 49%, 81% |

So 120 nodes keep 86%, and **no remedy gained 5%**. None was kept. The last came nearest, but clients that choose homes
by load no longer agree on where a shared bundle goes, and space comes before calls.

**The CPU that does grow is that of scattered blocks.** Shared leaves and pointer blocks go by their own hashes. In a
small grid several of them meet in one call and one batch, and in a large one each has its own. That ends at one call a
block, so it is bounded.

| Calls a GB, in the first run of each | 24 nodes | 120 | 120, with four times the supernodes |
|---|--:|--:|--:|
| Appends | 844 | 992 | 1,593 |
| Probes | 124 | 153 | 167 |
| Writes, of which about 12 are bundles | 96 | 117 | 129 |
| Reads of the base's pointer blocks | 89 | 118 | 129 |
| Connections opened | 1 | 11 | 8 |

**The busiest machine is a gateway.** A machine's load follows the bytes that it forwards for clients, with a
correlation of 0.8 to 0.9. With what it leads that is 0.1 to 0.4, and with its processor's speed at most 0.3. The bench
has three streams for every four nodes, so about half of the nodes are nobody's gateway, and a few have three streams.
That is the same in grids of 24, so it does not bend the curve. With 50 clients a node it should even out.

## Wrong guesses

- That cold connections cost much. There is one handshake for every 150 calls.
- That the busiest machine holds up every stream. No machine was saturated for long, and the bench's backups take under
  2 s, so their rate is that of the client and of the round trips at their start and end.
- That the first nights of one set of machines can be compared in any order. The first two took 6.1 and 6.9 s of the
  nodes' CPU a GB, and two later ones of 120 nodes 5.4 and 5.6. A virtual machine's memory is slow when it is first touched,
  which is the likely reason. So the first nights with remedies, 23.3 to 27.2 MB/s a node against 21.9, prove nothing.

## Left open

**The 61% at 240 is not explained.** From 24 to 120 nodes a GB's cost rises by a fifth, and the causes above cannot make
that 70% at 240. Two things differed in that run, and neither is the grid's doing. The large grid ran first, on
untouched memory. And it had 270 machines: beyond 256, their network delays the first packet between two machines that
have been quiet for half a minute. A gateway of 240 begins a run of 15 s with 239 such pairs, and one of 24 with 23.

The test is 240 nodes on at most 256 machines in all, with the sizes taking turns. We asked for those machines and did
not get them. One cause of our own may also show there: 256 supernodes on 240 nodes leave 16 nodes leading two, which is
1.9 times the mean. That was as true at 120, where four times the supernodes gained 4%.
