# Fair shares for a lone client, and slow sources

*2027-01-05*

Two of the simulator's overload targets were missed ([123](123-checking-the-changed-tests.md)).

## A lone client against a crowd

A token with one client and a sixteenth of the data is to finish in half the time of a token with 144. A trace of its
calls showed that it did wait for its turns, up to 4.6 s. It comes to each leader only now and then, but with two or three
writes, and the leader then gave it and the crowd one write each in turn. Equal shares of each moment are not equal
shares of the grid.

Its time as a share of the crowd's, for three seeds. Writes are coded on the compute threads throughout, and each write
frees its own part of the client's window.

| | Hard disks | Short of CPU | Capacity, MB/s |
|---|---|---|---|
| A token may hold what is free of two windows, as before | 0.51, 0.48, 0.55 | 0.58, 0.50, 0.51 | 71; 57 |
| Three windows | 0.49, 0.42, 0.46 | 0.54, 0.54, 0.51 | 71; 57 |
| Two, and a token has three quarters of one at most | 0.44, 0.43, 0.44 | 0.47, 0.43, 0.61 | 69; 55 |
| The second window is only for tokens that have lately written less than the mean (**kept**) | 0.42, 0.41, 0.36 | 0.48, 0.46, 0.47 | 71; 57 |

That replaces the dynamic threshold in admission ([102](102-admission-by-measured-delay.md)). The test also passes
without the change to the client's window, which was therefore left out. The margins are thin. The variants were
not committed.

## Slow sources

A client with a slow source sent nothing until it had a wave of 12 MiB, so the grid was idle for the first 10 s of 45.
Sending the first wave once it has a bundle still left 5 s, and 88% of the best rate on hard disks. Now a first wave that
is all new goes once its source has been idle for a second, whatever its size: 91 to 93%. A backup from a source of under
4 MB/s may so scatter its first few MiB, where it would have made one bundle.

## What that did to the tests with failures

A shorter run without a fault leaves the runs with one less to spare. And those tests are chaotic: each change to the
client moved their figures by a second or two. At 308277dc, without any of this work, two of them failed. With it, between
none and six did, as other changes came in. Three changes followed, after which all pass:

- Fences, promises and maps go ahead of waiting bulk writes, since a failover is four such commits in a row.
- So does a prompt batch without fragments. That costs a sync, and was not measured on real disks.
- A crowded leader's window grows with its share to the power of 1.6. No other power was tried.

They were not measured apart, nor over several seeds, so **some of the gain may be chance.** A variant that let nothing go
ahead of less than 1 MiB failed one test by a second.

## A larger window

The smallest window stays 4 MiB. On 20 machines at 100 IOPS, one of 16 MiB raised the rate at four times the load from
286 to 333 MB/s. But among 512 supernodes a killed node then had bytes sent 1.09 times, against 1.05, and a larger window
is what slows a lone client.

## Two faults that new seeds showed

- A leader sent a batch twice when its question "are you still writing it?" arrived together with the batch, and the
  answer was no. It now asks again after 250 ms.
- Seed 433 called a block lost that had never been acknowledged. Four of its slots had had a holder given up, but on three
  nodes, and a node has only one fragment. Those now count once. A holder that left before the block was written still
  counts, so such a false alarm remains possible.
