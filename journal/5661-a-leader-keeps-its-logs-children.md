# 5661. A leader keeps its log's children in memory

All figures are simulated, and each is one run of the example `full_night`, with 240 disks unless it says otherwise.

**Problem.** With no crowded home and no fault, reads took 0.87 arm seconds a GB. Of those, 0.72 were leaders reading their own logs, for the children of pointer blocks: eleven seeks for each
backup. There were two kinds. A lookup read the batch that had its block. And if it lacked any block, it first read all that had been appended since the last lookup, only to index it.
The leader had had each of those batches in its hands.

| Option | Verdict |
|---|---|
| **Keep the children of all blocks in the log, as an LSM tree keeps its memtable** | Chosen. The leader adds each batch as it sends it. After a trim or a change of leader, the first lookup reads the log once. |
| Only feed the index of batches from the leader | It saves the second kind of seek, and leaves one for each block. |
| A cache of a fixed size for each disk | [4161](4161-what-only-separate-machines-showed.md) has why not: it holds all of a small disk, and nothing of a large one. |
| Keep the neighbours on a checkpoint's page | A tree's pointer blocks share a home, and on small disks also a page. A supernode of a large grid has 16 homes and thousands of pages, so only benchmarks would gain. |

It replaces the cache of deltas' bases, which served restores from the same batches, and took up to 12 MiB on each disk.

**Gain.** Leaders' reads of logs fell from 0.58 to 0.013 arm s a GB, on the grid with crowded homes. A young grid gains most, since most of its pointer blocks are still in logs. In two minutes on 32 disks,
each supernode wrote two or three checkpoints, and lookups then took 0.15 from checkpoints and 0.005 from logs. At the size of the sizing model, a night's pointer blocks outgrow the log, so last night's
are in the checkpoint, and only the needless indexing is saved.

**Cost.** A log is due for a checkpoint at 4 MiB, or at 1/128 of the last one. That gives about a byte of memory for each stored block, and at most 2.5 (computed, not measured). Blocks took 62 to 78 bytes
before, and the manual allows 80. A log may run far ahead of its checkpoint, so the table stops at 6 MiB, or at twice what is due. Later batches are read from the log as before.

Rot in the leader's log is no longer found by a lookup that memory answers. The next checkpoint, scrub or new leader finds it.

**Tests.** `a_leader_reads_its_log_for_no_lookup_unless_it_is_new`, and `r19_children_for_which_a_leader_has_no_memory_are_read_from_its_log`.
