# 3891. A wave is one batch

**Problem.** A batch costs twelve hard disks a sync, however little it holds. A later backup of the night's crowd took 28 of
them for 5 MB, which is 155 for a logical GB ([3550](3550-a-night-on-emulated-hard-disks.md)).

**Method.** `bench` now counts batches, calls between nodes and context switches, and a node's trace log names what each batch
holds. The figures are from that log: 24 nodes, and twelve of the night's 96 clients, of 68 to 612 MiB. Half seal. Each reads
its pipe evenly for 7 s, and then deletes its oldest version. Each column is one run of the third and fourth night. Each change
removes its own kind of batch, so a row is that change's gain by itself.

| Batches for a backup | Before | After | By |
|---|--:|--:|---|
| Deltas | 7.25 | 0 | They go with their wave's last bundle. Each 12 MiB or 250 ms of the stream had written its own. |
| One or two leaves | 4.1 | 0.1 | In a wave with deltas, the client's own changes never go by their own hashes. |
| Lists | 1.3 | 0 | They follow the deltas. |
| Bundles under 1 MB | 2.8 | 0.2 | A wave with deltas is cut by bytes, and spans 512 MiB, which left 1.9. The first write goes whole. |
| Larger bundles | 2.0 | 1.4 | Writes of 8 MiB |
| Pointer blocks | 4.5 | 1.6 | All levels share a batch ([3892](3892-a-parent-in-its-childs-batch.md)), and wait 20 s for more, not 5 |
| Hints | 1.0 | 0 | Only one version in 32 of a key leaves the hint for other keys. |
| The root and the deletion | 2.0 | 2.0 | |
| The empty batch after each | 1.9 | 2.0 | See below |
| Other records | 1.0 | 1.0 | |
| **All** | **28.0** | **8.2** | |
| For a GB | 155 | 46 | |
| Calls between nodes | 536 | 241 | |
| MB stored, by all | 119.1 | 123.5 | |

| Other workloads | Before | After |
|---|--:|--:|
| A later night of 15 MB, alone on 16 nodes: batches | 7.6 | 4.1 |
| Its calls between nodes, without the surveys that run anyway | 180 | 121 |
| The crowd's first night: batches for a GB | 262 | 183 |
| The crowd's second night, unpaced: batches for a GB; MB stored | 118; 61.7 | 42; 66.2 |

**The price** is 4 to 7% more stored on those later nights. Updates that several clients share are found less often, since a
bundle of 8 MiB has one head where it had two or more. That cause is a guess. `nightly-bytes` does not show it: on five of its series,
over six nights, plain traffic was within 3% of 9d180e52's. With a secret the cuts differ in each run, and two series had 6 to 7%
more in their first. The means of four runs were 3.2% and 0.4% more.

## On emulated hard disks

One trial of each, side by side on busy cores: `night restore --nodes 16 --disk 448 --full 1 --clients 24 --size 512 --seconds 24`.
Neither has the journal's reused segments. The later one also has the budget of a disk's time.

| | Before | After |
|---|--:|--:|
| The journal's syncs for a GB | 613 | 372 |
| Its arm seconds, with the file system's commits | 10.2 | 6.3 |
| An aged restore alone, MB/s; beside the night | 69; 26 | 97; 34 |

**The aim was a third of the syncs, and is missed.** Batches fell by 70%, but crowded ones had shared their syncs. Five of the eight
that are left belong to each backup however large it is, and these backups have 120 MB. The two homes for deltas were compared only in
this way, along with all the other changes.

## New data

A file of 2 GiB on 16 nodes in memory, three runs by turns on twelve cores of a busy machine. The later program also has a cheaper
cipher and checksums, so the CPU is not this change's alone. Its bundles go straight to their leaders' nodes, and fill a whole write.

| | Before | After |
|---|---|---|
| Batches for a GB; syncs | 203 to 208; 4,000 | 90; 1,900 |
| The grid's CPU s for a GB | 6.2, 6.5, 6.6 | 4.2, 4.5, 5.1 |
| MB/s | 456, 457, 491 | 470, 508, 528 |

A client asks for the list of leaders only once it writes 16 MiB/s, since each takes a connection. To put the list into `hello` would cost
every small backup 120 KB on a large grid. A bundle is still a list of blocks on its way, and not one buffer.

**Bundles of new data have since been cut to two thirds of a write,** which gives back some of those batches; how many was not counted. In
the simulator, on a grid that is short of CPU, a lone small token must end in half the time of a large one:

| A bundle fills; the first, of data | The small token's share of that time, in three scenarios |
|---|---|
| 7.5 MiB; 16 MiB | **0.53**, 0.47, 0.44 |
| 7.5 MiB; 8 MiB | 0.46, 0.49, 0.44 |
| **5.5 MiB; 8 MiB** | 0.44, 0.43, 0.45 |
| 3.75 MiB; 4 MiB, as before | 0.40, 0.34, 0.43 |

A wave with deltas may still fill a write. A first try at 8 MiB also raised the memory for compressed blocks to 28 MiB, and the client passed
its limit of 128. It now has 16, and reserves by the size that it expects after compression.

## Choices

| Option | Verdict |
|---|---|
| The bundle goes to the deltas' home, which is known when they are made | Its head would not be at the home of its own hash, so no other client could find new data that it shares. |
| **The deltas go to the bundle's home** | Chosen. The cache learns a delta's home as it is written. A delta no longer falls back to the whole leaf if its bases expire: like a pointer block, it asks for them again. |
| Begin with large writes only where the round trip is short | A proxy or a tunnel on the client's machine hides a slow link. Not built. |
| **Send the first write whole, and call it off** | Chosen. A slow link carries about a second of it in vain, once for each process. |
| An unfinished root at most every 2 s | Kept. A first night of the crowd has 0.6 of them for a backup, and had 1.4. |
| The last blocks go with the root, in one call | Not built. It saves a round trip and no batch. |

## What failed

**The empty batch after a root waits a second for a proposal,** while a coordinator is heard. That took those batches from 1.9
to 0.8. But four scenarios of R7 failed: when the leader and the coordinators die within that second, a version that has been
acknowledged cannot be looked up until they return. A note in the peers' memory would not outlast their restarts, which three of
those scenarios have. The empty batch stays, and is a quarter of what is left.

**Healing got worse, and is open.** After half of the supernodes were abandoned, the same data left 13 of 19 versions broken, where it had
left 3 of 27. `put --base-version` says so. A version whose pointer blocks are lost heals only if a new backup chooses the very same homes.
The larger bundles or the shared home of pointer blocks may prevent that. The cause was not found, and the count is from before bundles
were cut to two thirds.
