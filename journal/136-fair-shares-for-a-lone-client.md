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
without the change to the client's window, which was therefore left out. The margin short of CPU is thin.

## Slow sources

A client with a slow source sent nothing until it had a wave of 12 MiB, so the grid was idle for the first 10 s of 45.
Sending the first wave once it has a bundle still left 5 s, and 88% of the best rate on hard disks. Now a first wave that
is all new goes once its source has been idle for a second, whatever its size: 91 to 93%. A backup from a source of under
4 MB/s may so scatter its first few MiB, where it would have made one bundle.

With that, a late freeze at a load of 1 added 3.9 s to a small backup on hard disks, where 3 s are allowed. A failover is
four small commits in a row, so those now go ahead of the waiting batches, and it added 2.6 s. The other cases moved by
less than a second either way, so some of that may be chance.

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
