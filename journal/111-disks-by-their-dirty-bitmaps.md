# Disks by their dirty bitmaps

*2027-01-05*

Virtual machines are most of a provider's bytes, and a later night still read and hashed all of them. The target: a disk
with 1% changed is read for at most 5%, at a fifth of the CPU of a full read. [The guide](../docs/disks.md) says what
was built. Only the first design below was built; the others were dropped on paper.

## How the new tree is made

1. **Decide leaf by leaf.** At each cut, take the previous version's leaf if the bitmap marks nothing in its lookahead,
   and otherwise read and chunk. By induction that gives the leaves of a full read. A full read is the same code with no
   previous version, and so is a sparse file.
2. Store the marked ranges and `splice` them into the old version. That reads each seam from the grid, at nine seeks and
   a decoding for each leaf, and forces a cut where two chunkers stay out of step.
3. Take whole unchanged subtrees over. That would save walking the old leaves, but gives other pointer blocks than a
   full read. And while a loss is suspected (R10) no pointer block gets a receipt, so every disk in the grid would be
   read in full. With leaves, only a disk that has really lost one is.

One case needed a rule of its own. A run of one byte is cut every 256 KiB from its start, so a write into a long run
shifts every later cut in it, and the rest would have to be read. But a leaf of that length is always a run, so between
two equal ones the shifted leaf is the same leaf.

## What is believed

A bitmap has only a name. So the version must have recorded that name, under the same token, and under a key that
differs at most in a time: all disks of a machine share their checkpoints, and often their size. Then a sample is
compared. It always includes the last leaf, and every leaf in a hole, because a disk that is shrunk and grown again has
its old size and a clean bitmap. A sample finds a bitmap that missed much, and not one that missed a sector. So the
guide's first rule is never to use a name twice.

A review found "differs at most in a time" too loose. It took `vms/jan/vda` and `vms/may/vda` for one disk, and
preferred the newer, so a backup of one clone got a sector of the other. Now a key that has a version builds only on
itself, and a new key only on one that differs in a whole date. And the last leaf was the wrong one to compare: on most
disks it is zeros, and what a shrinking cuts off is the last *data*. So the last leaves with data are compared instead.

## Measured

`scripts/bench/bitmaps --gib 1`, with the code of 2faec6f, on 16 nodes on a machine that was very busy with other work.
Medians of three nights for writes of 64 KiB, and means of two for 1 MiB. These are runs of a second or two.

| 1% changed, in writes of | Backup | Read | New | CPU s: client | `qemu-nbd` | grid |
|---|---|--:|--:|--:|--:|--:|
| 64 KiB | full read | 100% | 2.7% | 0.79 | 1.09 | 1.07 |
| 64 KiB | bitmap | 3.9% | 2.7% | 0.15 | 0.04 | 0.46 |
| 1 MiB | full read | 100% | 1.1% | 0.80 | 1.07 | 0.90 |
| 1 MiB | bitmap | 1.5% | 1.1% | 0.09 | 0.02 | 0.47 |

So the client spends 1/5.3 and 1/9 of a full read's CPU, and with the hypervisor 1/10 and 1/17. With the grid too it is
1/4.5 and 1/4.8, which misses the fifth. Both kinds store the same new leaves, so no bitmap makes that part cheaper.

A disk of 10 TiB, all holes, took 25 s and 34 MiB of memory. With a million separate marked extents and 1,000 writes it
then took 177 s (54 s of CPU) and 33 MiB, and sent 638 MiB. That is the price of walking the old leaves, and of deriving
their receipts 256 MiB at a time: 17 s for each TiB, even of holes.
