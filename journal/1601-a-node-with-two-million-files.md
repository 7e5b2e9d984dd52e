# 1601. A node with two million files

**Problem.** A full node has some 200 slots of 11,000 containers, and nothing had run with that many.

**The benchmark.** Thirteen such nodes have 26 million files. Tiny containers would mislead, since a new mount verifies each slot's newest 128 MiB,
which would then be all of it. But a fragment's checksum names neither its block nor its container. So `scripts/bench/many-files` makes all containers
of a slot links to one real file, for blocks with made-up addresses. They pass a scrub. A container has 8 blocks where a real one has a thousand,
so this says nothing of the index, and the files are in memory, so it says nothing of a cold mount.

**What grew.**

| | Cure |
|---|---|
| A scrub or a compaction had a survey after each slice of 2 s. A survey of 11,000 containers costs about 0.2 CPU s, and a node leads 17 such supernodes. | A slice lasts 1 ms for each container, and a scheduled scrub's 10 ms. News or a failed task cuts it short. |
| A supernode that waited for something was surveyed every 0.3 or 0.9 s, and a healthy one every 16 s | The same two pauses, once writers no longer wait for the term's first survey |
| An inventory looked each file up twice for every ancestor of its prefix, in a table of all files | One pass over the slot's own table |
| Each heartbeat summed the garbage of all containers | The sum is kept until the log moves |
| Each new map walked all file names, under the lock that writes need | It jumps from chain to chain |

With a thirteenth of the slots, on a busy machine, a scrubbing node took 0.126 of a core with only the last two cures, 0.087 with all but the first,
and 0.048 with all. Each is one run.

At full size (195da1ea, one run) a node took 0.40 of a core in the first 25 s of its scrub, and 0.16 in the next, in 650 MB. When one was killed, a backup
waited **4.6 s**, where the target is 3. In a grid of 13 that ends nearly every term at once, and each new one needs a whole survey. It was not profiled.

**Not built: surveys of changes only.** The disks' answers are a third of a survey's cost. The comparison and the planner would have to become
incremental too, and a survey would no longer be a fresh look that remembers nothing, on which repair rests. Pacing bounds the cost without any new state.
It costs time: a full supernode notices what no event announces, such as a returning disk, after 11 s and not 1.
