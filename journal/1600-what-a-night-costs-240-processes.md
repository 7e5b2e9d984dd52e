# 1600. What a night costs 240 processes

**Problem.** A later GB of `bench night --clients 400 --size 2GiB --nights 4` should cost 240 nodes at most twice what it costs 24. At 6abab656,
on a busy machine, it was 17.2 CPU s against 7.8, and the first night 63 against 15.

**What grows.** A counter in the transport gave the calls of three later nights.

| Thousands | 24 nodes | 240 | |
|---|--:|--:|---|
| Appends | 92 | 150 | The clients' 8,500 writes and 2,000 roots are the same. On 24 nodes some share a batch, and on 240 hardly any. |
| Heartbeats, inventories, usage | 4 | 38 | The same for each node, and so ten times as much for each GB |
| Roll calls | 29 | 5 | On 24 disks each backup takes its own ([1241](1241-a-commit-seldom-waits-for-a-roll-call.md)) |
| Connections opened | 0.5 | 17 | About a tenth of the CPU time |
| Syncs | 55 | 130 | |

The profile is flat: no function of ours has 2%, and a quarter of the time goes to waking threads. A node of 240 handles one message for each
time that it wakes, with cold caches.

**Changed.**

- Links stay open. They closed after 30 to 60 s, so in a large grid most calls of a real night would have begun with a handshake. Each idle link
  also had two timers, which were most of a resting node's system calls. The price is a socket and its buffers for each lane that was ever used.
- A heartbeat read `/proc/self/status`, in eleven system calls. It does so only while `getrusage` may still show the parent's peak.
- A node answers a roll call from its own leaders, not from a walk over the map. The coordinator reads usage with one call to each node.
- Roll calls are at most 0.2 s apart, as heartbeats are, and not 0.6 s. Disks ration their own reads.

These were not measured apart.

Two commits each took three turns with 128ae735 on a machine of their own (`scripts/bench/many-nodes`). 6868933f lacks the last change.
In the second series the host was contended, in its first turn severely.

| Later nights | CPU s a GB on 24 | On 240 | Reads a MiB on 240 | `bench small` a second |
|---|--:|--:|--:|--:|
| 128ae735 | 8.1, 4.1, 4.0 | 29.4, 27.6, 25.9 | 29, 29, 25 | 2,047, 2,102, 2,195 |
| 6868933f | 3.6, 3.5, 3.7 | 10.6, 12.1, 10.3 | 0.69, 1.12, 0.73 | 2,113, 2,136, 2,324 |
| 128ae735 | 10.0, 5.1, 4.3 | 85.9, 34.2, 28.8 | 33, 29, 30 | 408, 1,415, 1,912 |
| 195da1ea | 9.4, 4.3, 4.1 | 41.5, 13.7, 12.1 | **1.41, 1.15, 1.49** | 421, 1,542, 1,960 |

**The shorter pause was probably a mistake.** I expected it to cost no reads, and they went over the target of one a MiB. The likely cause is that fewer commits
share a roll call, so that the grid seems uncrowded, and gateways read pointer blocks to try their own. Other commits lie between the two, so that is not proven.
It took an unchanged 64 MiB only from 0.60 s to 0.50.

**The ratio is missed.** The bench's nights follow one another within seconds, so its links never closed, and it gains little from the first change.
What is left is the work itself. A client of 5 MB changes a few leaves, fewer than a bundle, so each goes to the home of its own hash, and costs
12 appends there. That stops growing at one batch a leaf, which 240 nodes have reached.

| Option | Why not |
|---|---|
| One home for a small backup's new blocks | It is the only large gain in sight: seven writes a backup would become about three. But sparse changes are mostly updates that other machines have too, and would be stored again for each. It was not built. |
| Open all links at the start | It only moves the handshakes out of the measurement. |
| Lanes that share a connection | A full lane stops reading its connection, and would then block the lanes that drain it. |
| Skip a hint that names the same key as the last | The bench's clients share their stems, so each hint is news. |

**Open.** Backups that take their own roll calls are outside the bound of two reads a second. Here they made each of 24 disks in memory read 365 to 400
times a second. Slower disks should make commits overlap, so that they share the grid's, but that was not measured.

The pause of 0.2 s between roll calls (ba7b1ee3) has been taken back, for the reads. That was not measured again.
