# 4192. What stands between a backup and its targets

No quiet machine was free. These figures are from `compare` on 12 cores of a busy one, with ext4 in a loop device, and a build without LTO.

| | Target | Each run |
|---|--:|---|
| A later night's CPU, of borg's: a file | 0.33 | 0.38, 0.36 |
| A pipe | 0.38 | 0.45, 0.53 |
| New data's | 1.7 | 2.23, 2.12 |
| With a secret, of plain: new | 1.15 | 1.12, 1.12 |
| Later | 1.15 | 1.18, 1.18 |
| The rate, of 9d180e52's: new | 2 | 1.63, 1.63 |
| Later | 2 | 1.19, 1.59 |

With the nodes' disks in memory, the rates were 2.8 and 1.9 times those of 9d180e52 ([4191](4191-one-stream-waited-for-its-writes.md)). But the machine was
busier then, and a wide window hides the waits for a core. The runs above after the first had a calmer machine. What bounds them was not traced.

**A pipe has not got worse.** Its 0.75 of borg did not come back. In one run by turns it took 1.58 CPU s/GB on a later night, and 9d180e52 took 1.72.

## Where the CPU goes

One profile each, in s/GB, with the disks in memory.

| | New | Later | Could go |
|---|--:|--:|---|
| zstd | 2.5 | 0.14 | Only for more bytes stored |
| Reading, cutting, hashing, fingerprints and sums | 1.2 | 0.32 | 0.15 of new, with other sums, which voids every cache |
| The leader's check and coding | 1.2 | 0.06 | No: R2 |
| Sockets, TLS and their copies, in three hops | 1.9 | 0.13 | 0.09, where a gateway joins a write for its own leader. Most other copies are rustls's. |
| The disks' threads | 0.8 | 0.04 | They take 1.6 on ext4, of which `O_DIRECT` might save 0.3 |
| Tasks, wake-ups, the allocator and bookkeeping | 1.8 | 0.55 | No symbol has over 2% of the whole |

The first three rows alone are 1.1 of borg for new data, and with the hops and disks 1.7. So that target leaves nothing for the last row. All the cuts that
are named come to about 6%. A bundle as one buffer, one thread for each disk's appends, and a segment as one item would take parts of the last row, and are not built.

## Calls

A later night of 15 MB by `put` makes 4.5 batches and 145 calls, as the mean of ten: 54 appends, 48 confirmations, 16 for the roll call, 12 for clocks, and 15 others. That
is more than the 121 of [3891](3891-a-wave-is-one-batch.md). The guard against a forgotten secret alone takes 39.

| Option | Verdict |
|---|---|
| Ask nine peers to confirm a term, and the others after 10 ms | 36 confirmations for 48. Built in a29a47bc, and 60 seeds pass. It is left out: it reaches only 133, spares no disk, and changes the timing of every lookup. |
| No clocks for a backup of under a second | Two short backups that overlap could be ordered wrongly. |
| One closing call | Saves a round trip, and neither a batch nor a call between nodes. |

## Bytes

`nightly-bytes --seed 540038` ran once for all 13 series, plain and sealed, with 56ee1989 and 9d180e52. Twelve are within 4% in what they send, and 2% in what they store.
**Plain clones send 8% more, and store 4.7% more.** Three more runs, two with other seeds, sent 6 to 7% more, so that is no noise. The likely cause is that the first clone
now bundles a shared update with its deltas, where the others do not look. That rule saves four batches in each backup of the night, which comes first.
