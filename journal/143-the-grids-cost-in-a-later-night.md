# The grid's cost in a later night

*2027-01-05*

## The problem

A later night of 64 streams cost the grid 0.89 CPU s/GB, against 0.74 at 5139007 and a target of 0.3. The [removed
beat](103-removing-the-beat.md) was the suspect. A beat does win most of that back, but costs rate. **So the regression
stays, and the target is missed.** Of what follows, only one small change to TLS was kept.

## What a GB takes

`bench night --size 3GiB` at ae097b9, on 16 nodes of a busy machine. For each logical GB, of which 62 MB are new:

| | |
|---|---|
| Batches | 148, which make 1,770 appends, 600 commits, 700 syncs and 3,950 writes to files |
| Calls to leaders | 935: 350 writes, 360 queries and 160 to locate a base's blocks |
| Calls that confirm a term, for the lookup of a base | 220 |
| Messages sent | 6,400 |
| Context switches | 8,500 |
| Page faults | 140 to 2,000 |

Sending takes 15% of the time, receiving and waiting 11%, the disk's threads 22%, the allocator 9% and copies 4%.
Decompressing and hashing take 4.5%. A fifth, spread over those, is in the kernel functions that wake and switch
threads. No function of ours has 1%.

**Wrong guess:** that copies around rustls were worth a redesign. All copies together are 4% of a later night and 9% of
a first one. Its unbuffered API, in 0.23, would save one copy on reading and add one on writing, so it was not built.

## Bringing the beat back

Thin bulk batches wait for a tick of the wall clock, as [before](029-write-path-cpu.md), but by rules that need no count
of streams. Later nights on 32 otherwise idle cores, in turns: MB/s, and the grid's CPU s/GB.

**First design (1e6edd5): a leader that has sent a batch lately waits for the next tick,** unless it has 4 MiB.

| | 64 streams, 4 GiB | 8 streams, 4 GiB | One stream, 1 GiB |
|---|---|---|---|
| No tick | 3439, 5552, 5832; 0.86, 0.84, 0.85 | 5893, 5990, 5334; 0.67, 0.65, 0.67 | 1987, 2103, 1883; 0.73, 0.66, 0.69 |
| 20 ms | 5529, 4735, 5347; 0.74, 0.79, 0.75 | 5445, 4775, 5517; 0.61, 0.66, 0.63 | 1804, 2036, 1974; 0.69, 0.64, 0.70 |
| 40 ms | 5196, 4923, 5142; 0.71, 0.75, 0.76 | 5550, 4225, 5061; 0.60, 0.68, 0.60 | 1804, 1887, 1775; 0.68, 0.72, 0.69 |

That saves the grid an eighth for 64 streams, with a third fewer syncs. But it is only a twentieth of what clients and
grid spend together, and loses as much of the rate: by the medians, 4 to 7% for 64 streams and 8 to 14% for 8.

**Second design (96d020f): a write waits only if four others have come within two ticks,** which spares few streams.

| | 64 streams | 8 streams | One stream |
|---|---|---|---|
| No tick | 2842, 5484, 5180; 0.87, 0.91, 0.82 | 4815, 4283, 5774; 0.64, 0.75, 0.63 | 2057, 1842, 2052; 0.66, 0.78, 0.62 |
| 20 ms | 6170, 5732, 5561; 0.82, 0.88, 0.82 | 4131, 5918, 5489; 0.68, 0.67, 0.61 | 2016, 1925, 2094; 0.70, 0.74, 0.59 |

It costs no rate, and gains 0 to 5% with 64 streams. **Neither was kept.** The first is the one to bring back if a grid
is short of CPU while its streams are in no hurry. A tick of 2 or 4 ms for small backups changed neither their top rate
nor their tail.

## The cost of each message

On a busy machine, runs in turn differ by more than these gains. So the variants ran at once, as different nodes of one
grid, and their CPU times were compared. The standard error is 1 to 3 points. The switches are in 1e6edd5.

| Later nights, against the unchanged nodes | CPU | Idle node, MiB |
|---|---|---|
| Unchanged | 1 | 35 |
| mimalloc 3 | 0.93 | 130 |
| mimalloc for up to 8 KiB only | 0.95 | 59 |
| A heap in huge pages | 1.00 | 35 |
| Tokio's single-threaded scheduler | 1.04 | 34 |
| Fat LTO and one codegen unit, in two series | 0.91, 1.00 | 29 |
| One codegen unit | 0.94 | 29 |

The allocator's busiest caller was TLS's read buffer, whose 96 KiB were allocated and freed on every poll. Connections
now pass one buffer on (9bfe0be), and with that mimalloc gains nothing. **But the idle machine showed no gain** either:

| Later nights' CPU s/GB; small backups a second | 64 streams | 8 streams | Small, 64 clients |
|---|---|---|---|
| 0bc3945 | 0.89, 0.87, 0.99 | 0.71, 0.75, 0.75 | 1892, 1790, 1661 |
| With the shared buffer | 0.90, 0.92, 0.96 | | |
| And one codegen unit | 0.88, 0.89, 1.05 | 0.69, 0.70, 0.80 | 2101, 1901, 1827 |

The buffer stays, since it is hardly more code. One codegen unit makes builds much slower, for a gain that only small
backups showed, and was not kept.

A base is only advice, so its lookup needs no quorum, and that would save 7% of the messages. It is in 1e6edd5, and its
CPU was not measured apart. It was left out because a simulated status scenario then fails: the status counts pointer
blocks as lost if they share a container with lost leaves, and the scenario passes only while they do not.

## Small backups

The 4% that [122](122-measuring-bases-and-bundles.md) found did not show again. In turns on a machine whose host was
busy, 5139007 made 1048, 1221 and 1316 a second, with tails of 62, 76 and 67 ms. ae097b9 made 1106, 1150 and 1301, with
59, 57 and 53. On an idle one the tail was 35 to 37 ms, which still misses the target of about 23.

## The bound

New data costs 5.7 to 5.9 s/GB on the idle machine, and [no less than 3.5](097-the-grids-cost-for-a-new-byte.md) even
without TLS and without the gateway's hop. At that price the 6% of a later night that are new would take 0.22 s/GB, and
at the price of whole bundles with TLS, 0.34. The other 0.5 go with its 6,400 messages, at about 80 µs each. So 0.3 is
out of reach with TLS on, and only fewer messages come nearer: half of them are appends, which only waiting can merge.

## Collection and memory

Nothing was changed for these. At 86f9171, `scripts/bench/disturb --scale 0.25 --scenarios collection` freed 82% and 87%
of what expired, in two runs, at 109% and 96% of the undisturbed rate. So keeping up is still **missed**, and we have
shown no bound. One guess, which was not tested: while backups run, a container is compacted only once half of it is
garbage, so garbage must first pile up, and the 30 s that are measured may fall in that time. A longer run would tell.

An idle node had 30.6 MiB at most. The memory for each block while scrubbing was not measured again.
