# 160. A handover after a rescued split cut the log

**How it showed.** A split's closing batch was late at 9 peers, and the registry took 0.6 s over the rescue. The grid
said `healthy` and took 60 backups. At the next move, 29 to 42 of them were gone from all 12 logs.

**Cause.** Two faults met.

1. Each child of a split rescues the parent's term by itself. One rescue left the closing batch out, and that end, *n*,
   became the children's start in the map. Meanwhile the other had all peers adopt the closing batch. They still had the
   map from before, so the children opened on that batch, and numbered their own from about 2^40.
2. A closing position was the map's start plus 2^40. With the start *n*, that was a real batch. At the next handover the
   peers took it for the closing batch, joined the next term, and cut off all that followed.

**Fix.** Both are gone, and either change alone keeps the backups.

1. While the map has a handover, a peer of the old term joins the new one only if it took the closing batch from the old
   leader. One that adopted it after a fence waits for the map that has the rescue. A rescue leaves the batch out only if
   9 fenced peers lack it, and the new term keeps at least 7 of the old peers, so it cannot open on a start that the map
   may take back. This needs nothing of the coordinator, so it also holds if that dies half way.
2. Each term numbers its batches from 1, and closes at 2^64 - 1. Nothing of the term can follow that position, so cutting
   a log there loses nothing, whatever the map says. The one other place that compared numbers, `may_leave_out`, now
   compares terms too.

**Logs of d86f5c5** are read as they are: positions were always ordered by term first. Their numbers are far below the
new closing number, and their closing batches are now ordinary empty batches. An upgrade mounts every disk again, so each
term ends at its longest log, and that defuses a term whose map and log already disagree. A handover that is under way is
rescued in the same way. Batches that d86f5c5 has cut off are gone.

**Tests.** `r5_a_move_after_a_rescued_split_keeps_every_acknowledged_batch` in `tools/sim/tests/rescues.rs`. Every
scenario and random run now checks that an open term's first batch follows the map's start (`tools/sim/src/starts.rs`).
`crates/protocol/tests/split_model.rs` finds the cut under the old rules in 20 steps, and shows that either change alone
prevents it. With both changes taken out, a theme of delays inside handovers broke the check in only 1 of its 340 seeds.
That theme (ff729c47) was taken out again, since it made other faults rarer in its seeds. It is back with plans of
its own (`--theme handovers`) and sharper delays. With the first change taken out, 54 of its seeds 0..100 fail; with it, none.

**Cost.** The peer protocol is 7, since an older leader cannot start from the new closing number. No file format changes.
A rescued handover in which a fenced peer lacked the closing batch now always waits for the registry, as any failover
does; before, it could open one write of the registry sooner. Speed: not measured; nothing is added to a write.

## Attacked

By reading only, and nothing was found. No code does arithmetic on a position's number any more but `next`, and the
sequencer ends at the closing batch, so `next` never saturates. A disk notes a batch as taken only under the lock that a
fence takes, and only while it has joined the term. A new term keeps at least 7 of the old peers.
