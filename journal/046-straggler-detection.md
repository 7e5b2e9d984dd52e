# Detecting stragglers: slow disks and slow nodes

*2027-01-04*

> The detection that is described here has been replaced by [one failure detector](099-one-failure-detector.md).

## The problem

A leader named a peer only when one batch had waited 1.2 s for it. We had measured death and freezing, and never a disk
that is merely slow. `cargo run --release --example slow_peer` does: 16 nodes and 4 supernodes take ten small backups a
second for a minute of virtual time, with three seeds. One disk that took up to 0.3 s a job was never named, and made
**the median backup 16 times as slow, for as long as it lasted.**

## The candidates

All three are in a8ef91d, chosen by `XS` in the nodes' environment.

1. **A fixed allowance,** as it was.
2. **An allowance that follows** the chain's own batches: eight times their mean, from 0.2 to 1.2 s (`XS=follow`).
3. **Lateness adds up** from batch to batch, beside the fixed allowance (`XS=sum`). The column is its last form,
   d046b1a.

Each cell is the median, the slowest 1% and the longest, in ms; and then the new terms of the three runs.

| | Fixed | Follows | Adds up |
|---|---|---|---|
| Nothing | 71, 97, 107; 0 | the same | the same |
| A leader is killed | 71, 100, 355; 9 | the same | the same |
| It is frozen | 73, 1596, 1610; 9 | 72, 1597, 1616; 9 | as fixed |
| Its disk stalls | 73, 1644, 1682; 81 | 73, 1635, 1672; 81 | as fixed |
| Its disk takes up to 1 s | 1898, 4531, 5243; 31 | 1317, 5774, 7778; 57 | **72, 2371, 3223; 27** |
| Up to 0.3 s | 1167, 2270, 2820; 0 | 1170, 2293, 2730; 0 | **71, 983, 1685; 27** |
| Up to 30 ms | 92, 176, 216; 0 | the same | the same |
| All disks take up to 0.3 s | **2977, 4044, 4454; 0** | 2989, 4729, 6392; 6 | 2965, 4815, 6313; 3 |
| Every 3 s another disk stalls for 0.75 s | 76, 849, 862; 0 | 76, 850, 895; **290** | as fixed |

**Keeping the next term prepared in advance was not built.** The row of the killed leader bounds what it could gain:
noticing the death, ending the term, opening the next and the client's retry add at most 0.25 s together. The rest of
every longer stall is deciding that the peer is at fault. And it would have a thirteenth disk sync every batch.

On real processes, `scripts/disturb --scenarios straggler --scale 0.25` lets a leading node run for 30 ms in every 400.
Three runs each, alternating, with a load of 60 to 85 on 32 cores from other work:

| | Median backup, over undisturbed | Rate, over undisturbed | Longest stall, s | New terms |
|---|---|---|---|---|
| Fixed (a8ef91d) | 4.98, 7.83, 4.81 | 0.24, 0.20, 0.33 | 1.59, 1.25, 1.57 | 0 |
| Adds up (458d779) | 1.37, 1.92, 1.28 | 0.45, 0.34, 0.38 | 1.59, 1.18, 1.16 | 12 |

The rate gains less, since a night ends with its slowest client, and the slow node is still a gateway.

## The choice

The third. The second learns a slow disk's pace as the usual one, and so gains next to nothing, while every hiccup costs
it a round of new terms. We had expected it to shorten a stall at least. It did not, as far as we can tell because the
longest waits are for a frozen *leader*, or for a disk that is joining a new term, where there are no batches to follow.

It took four tries:

- With the ordinary probation of 2, 4, 8 s, the slow disk had its slots back most of the time, and the median was still
  535 ms. A straggler now starts at 32 s.
- Each batch in time forgave a quarter, and then an eighth. A test showed that both miss a disk that is late on a third
  of its batches, though those are most of the chain's time. Now time forgives, which also clears a chain that has gone
  quiet.
- On real processes it made only 6 new terms and no gain. A slow *leader* finds all its peers equally late. So what one
  leader finds now holds in every supernode.

## What it costs, and what is open

- When all disks are slow, one may be blamed by chance: once in those three minutes, which lengthened the slowest 1% by
  a fifth.
- A disk is tried again by giving it its slots back. While it stays slow that holds backups up once a minute, and a disk
  that takes up to a second a job still makes one take 3.2 s. It should prove itself on writes that nobody waits for.
- A client stays with a slow gateway for as long as that answers.
- A chain that is idle for more than four fifths of the time names no straggler.
