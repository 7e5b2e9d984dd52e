# 5631. A small later backup takes two batches and no read

**Problem.** In the simulated night, a small later backup made 4.1 batches of data and 1.5 of pointer blocks among 240 disks, and read its base with 6 seeks.
It needs one batch for its leaves, and one for its pointer blocks, since a leaf needs its receipt first ([3892](3892-a-parent-in-its-childs-batch.md)).

**Method.** The night's streams at a sixteenth of their size, on the client's fake grid, one client after another. A batch is the new blocks of one write at one home.
The figures are means of nights 1 to 3, and of the later half of the clients, since the first store the image's updates for all. The data does not compress.

| For a later backup | 200 small clients, three seeds | The same from a source of 60 s | 60 busy clients, of 179 MB |
|---|--:|--:|--:|
| Batches of data | 2.8 → **1.05** | 3.2 → **1.07** | 15.4 → **6.7** |
| Batches of pointer blocks | 1.6 → **1.00** | 1.95 → **1.00** | 7.3 → **2.0** |
| Writes of what is stored already | 0.06 → 0 | 0.03 → 0 | 3.2 → 0 |
| Homes that are read | 1.85 → **0** | 1.8 → **0** | 9.6 → **0** |
| Addresses asked for; their homes | 22 → 12; 9.5 → 9.4 | 17 → 13; 10.2 → 9.8 | 428 → 334; 49 → 49 |
| KB stored | 931 → 930 | 943 → 949 | 11,342 → 11,375 |
| KB sent | 1,301 → 1,286 | 1,313 → 1,309 | 15,382 → 15,058 |

**In the simulated night** at 240 disks, with the beat of the journals and the other changes of that hour, a lone small backup made 1.06 batches of data and 1.15 of pointer blocks.
It read no pointer block, and made 10 queries where it had made 13. With 118 MB/s a disk offered, the grid took 115.4 over the first 30 s, at 2.2 arm seconds a GB: 0.9 for the journal, 0.4 each for
fragments and checkpoints, 0.3 for the file system's commits, and under 0.01 for lookups. These are single runs, from before the first item of what failed was undone.

**`nightly-bytes`,** five nights of seed 1, against 1870718e, also from before that:

| | clones | logs | mail | uniform-tar |
|---|--:|--:|--:|--:|
| A later night's traffic | −10% | −1% | −7% | −8% |
| Disk, all kept | −3% | 0% | 0% | +0.5% |

## The changes

Each removes its own kind of batch.

| Change | What it removes |
|---|---|
| **Own changes do not spill** beside a hit, unless the hit is one of them. Up to 16 other leaves are all probed, since they are probably shared. | Lone leaves: 12.4 → 3.6 for a busy client, with the next change. Most of the rest are first stores of the image's update. |
| **Own changes are judged by the wave,** and not by the batch, which from a slow source is one segment. The segment at the image's end had mostly others' leaves. A change at that edge is asked for, and is own if missing. | Lone leaves of a small client: 0.88 → 0.08 |
| **A changed segment is own** if the series has written any of its leaves. Its list goes with the bundle. The lowest pointer blocks that lie elsewhere are written first, so that all own levels share a write. | All pointer batches but one |
| **A changed segment of others' leaves is asked for.** | The writes of what is stored |
| **A wave with deltas waits for an idle source,** until the backup has sent enough for an unfinished root. Before that, nothing would keep it. | The slow source's extra batches |
| **The cache keeps the pointer blocks** that a backup has read or built. | All reads of the base |

The cache's new file needs no secret, since a block is checked against its address. It says nothing of what is stored: the top's receipt does, as before.
It takes 0.7 to 1.4 MB for each GB, and covers a stream's first 256 GiB or more. Directories and disks that take subtrees over unread still read those from the grid.

## What failed, and what was not built

- **Sending up to 16 other leaves by their own hashes,** without probing, was landed first. It suits a crowd, in which they are hits. But eight real clients, who are all
  among the first with an update, made 12% more calls for an aged restore than with 1870718e. Eight clients at once on the fake grid, as means of 24 seeds:

  | | 1870718e | By their own hashes | Probed |
  |---|--:|--:|--:|
  | Batches of four later nights | 382 | 244 | **199** |
  | Homes of the last versions' leaves | 469 | 519 | **406** |
  | MB stored | 1,361 | 1,360 | 1,363 |

- **Taking every change at the edge for own** stored 10% more in a night whose update reached the image's end. Asking for those leaves first costs one round trip, and
  gave back most of it. Clients whose shared data all ends at one place each store an update that touches that place, up to 16 leaves.
- **One home for all new blocks, shared ones too,** was not built. The image's update is an eighth of what is new, and each client would store it.
- **Fewer probes.** They miss in a leader's filter and take no seek, and they are how two clients find a file that both have gained.
- **Cutting a later night without deltas by its bytes** would save a busy client about one batch. But the first of several clones would then hide its update behind one head.
- **The pointer blocks in the root's batch** would save one batch of five. A root needs its top's receipt and the check of R10 first, so that is a change of the protocol.
