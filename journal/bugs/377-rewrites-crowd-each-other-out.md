# 377. Rewrites crowded each other out

**How it showed.** Under a small budget, compaction and splits almost stopped, and so did repair: 6,043 rewrites were
begun where 132 were needed.

**Cause.** A rewrite needs all 12 owners. Each gave up after 30 s in its queue, and the leader after 90 s, while the
others spent their budget. Repair was not planned for a container that was due to be rewritten. The time-outs were
there because the leader did nothing else while it waited.

**Fix.** Waiting is no failure. An owner queues a fill until its term ends. The leader repeats its request every 10 s,
and gives up only after 90 s in which the owner has not said that it is at work. The same goes for sealing and trimming
a checkpoint. A task that outlasts its time slice *lingers*: surveys go on beside it, and so does more urgent work, but
no more of its own kind. A container whose rewrite has failed is repaired in place.

A rewrite that truly fails, for lack of room or because its term ends, still starts again under a new id. Keeping its
eleven copies pinned would take the room that a full grid needs.

**Tests.** `tools/sim/tests/rewrites.rs`.

**Cost.** A leader may have three tasks of each kind under way, where it had three in all, and each keeps its snapshot of
the state for as long as it waits. Speed: not measured.

**Attacked.** See [475](475-a-hung-disk-stops-the-repair-of-others.md). A task that lingers has an old state, but its
records name each block's place, and are ignored for blocks that have moved since.
