# The grid's cost for a new byte, with bundles

*2027-01-05*

## The problem

The target for `first-night` is 3.5 CPU s/GB in the grid. **It is missed.** On 16 nodes and 32 quiet cores of an EPYC
without AVX-512, `bench first-night --size 8GiB` takes 6.40, 6.45 and 6.17, against 8.77, 7.19 and 6.56 for 5139007 in
turn with it. That gain is the bundles' own. Nothing below was kept.

## Where the time goes

A profile of the nodes while they took bundles of 64 leaves, on a busy EPYC with AVX-512:

| Of the grid's time | |
|---|---|
| The kernel: sockets, and waiting for them | 20% |
| The kernel: the page cache, and two syncs for each batch | 20% |
| Decompressing, hashing and checksums, which the promises need | 14% |
| Copies and allocations in and around rustls | 7% |
| The cipher | 6% |
| Our own copies: to the leader, into fragments, into one run for each slot, into the message | 4.4% |
| Reed-Solomon | 0.3% |

So coding a bundle in one pass, straight into its messages, could gain 4.4% at most, and was not built. A bundle of the
usual size is already written once: a node wrote 131 MB to hold 129. A real client's bundles vary in size, and the small
ones pass through the journal, which adds about a tenth to the bytes written.

## What was tried

The commit "experiment: bundles sent to their leaders" has the switches, and a program that writes only whole bundles.
The figures are from a draft of it: 4.5 GiB after a warm-up, on the quiet machine, median of three. Runs of one kind
differ by up to 13%.

| CPU s/GB | Grid | Sending, in the client |
|---|---|---|
| As it is | 5.47 | 0.63 |
| Each bundle to its leader's gateway, on a connection that stays open | 4.59 | 0.64 |
| The same, with a new connection for each bundle | 4.88 | 0.84 |
| A journal that is written ahead with zeros, so that a sync extends no file (`XJ=256`) | 5.41 | |
| Containers written with `O_DIRECT`, and batches padded to pages (`XD=4096`) | 5.51 | |
| A heap in huge pages | 5.37 | |
| mimalloc; jemalloc | 6.20; 5.53 | |
| No TLS, for comparison | 3.98 | 0.37 |

**Wrong guess:** the two changes to the disk. In a small test they took a sync of the journal from 118 to 39 µs, and an
append from 218 to 114, which would have been over 5% each.

## Why a client does not go to the leader

It is the one change that gains: 16% of the grid's time with open connections. But a client of the reference grid sends
some hundreds of bundles a night to 240 nodes, so nearly every bundle would open a connection. Then the grid saves 0.59
s a GB and the client pays 0.21, on a production server. That is under 4% of what new data costs both together, and
about 2% of a later night.

For that, every backup would depend on every node's gateway, and not on one that it has chosen. A leader that is cut off
would have to be noticed by each client, which has no map, and payloads would be sent again after each failover.

If the network inside a grid ever is the limit, this is the change to make, since it also saves two fifths of the bytes
between nodes. `Admit` is the place: its grant can name the leader's gateway, and the client then needs no table of
prefixes and no connection for a write that is still waiting.

## The bound

Without TLS and with whole bundles the grid takes 4.0 on this machine, and leaving out the hop as well would bring that
only to about 3.5. So the target cannot be met here with TLS on. On the EPYC with AVX-512, whose cipher is much faster,
whole bundles took 4.3 to 5.4 with a load of 60 to 100 on its 32 cores. It was not measured there when quiet.
