# 380. The time-outs of background work, at 20 TB a node

Two fixed time-outs held at the tests' sizes and not at real ones ([376](376-slow-audit-stops-collection-for-good.md),
[377](377-rewrites-crowd-each-other-out.md)), so we went through the rest. **The times are worked out, and none was
measured.** The grid is that of [scale.md](../../docs/scale.md#a-sizing-model): a node has 205 slots of 81 GB on four hard
disks, and leads 17 supernodes. Each has some 11,000 containers, and a checkpoint of 1 to 4 GB. The budget is 200 MiB/s,
or a third of that during backups.

| Work | Its bound was | It takes | Now |
|---|---|---|---|
| A fill, in its owner's queue | 30 s, and 90 s at the leader | 615 fills of 14 MB: 41 to 123 s | **Mended** (377) |
| Sealing a checkpoint | 90 s, then the checkpoint was written anew | 1 to 4 GB on a shared disk: 35 to 140 s, and far more if runs must be fetched | **Mended**: waits while the owner says that it is at work. No test of its own. |
| An audit's comparison | 30 s | 0.9 GB or more: from 30 s | **Mended** (376) |
| One level of a round | 12 tries, about 95 s, then the round began again | Minutes; hours in an audit | **Mended**: a leader that is at work has not failed (376) |
| A pull of a round's changes | 5 s, then all that the level had received was dropped | 272 pulls at once, of 17 seeks each: 8 s or more, unless cached | **Mended**: doubles, up to 320 s, while the sender answers pings |
| A scrub pass | Had to be finished on all supernodes at once, and a restart undoes a disk's part | 9 to 28 days, in which some node of 240 restarts | **Mended**: each supernode has to finish once |
| A look at the damaged blocks | Every 20 s, ahead of most other work | 0.2 s or more for each container, so minutes after a large loss | **Mended**: the pause is as long as the look. No test of its own. |
| A copy from a previous owner | 2 s, then it is decoded | 10 ms; seconds with a bad sector | **Mended** for what cannot be decoded ([378](378-one-lost-block-stops-drains-and-growth.md)) |
| Checking a log and its checkpoint | 90 s | 205 of them after a restart: 20 to 200 min | Ends: the check outlives its request, and the survey sees the result |
| Writing a checkpoint | Its term | 30 to 360 s alone; 17 times that if all of a node's leaders merge at once | Ends, unless terms keep ending sooner |
| Reading fragments for a repair | 20 s | 0.2 s of budget, or as long as more urgent work has it all | Ends: the fill keeps what it got ([375](375-one-bad-block-stops-repair.md)) |
| An inventory | 2 s, and 60 s while its reply is on its way | 170 kB from memory | Ends |
| A release | 5 s | 11,000 lookups in memory, and 2 s to check the disks | Ends |
| Listing containers' blocks | None; a time slice grows with it | Seconds | Ends |
| Copying a log | 2 s a piece, and 20 s to adopt | 30 MB | Ends: what was copied is kept |
| A round's working data | Kept 30 s after its result | Leaders finish an audit minutes apart | Ends, unless in each try an unfinished leader moves to another node |

**Tests.** `r18_a_round_ends_though_a_sender_…` in `tools/sim/tests/wide.rs`, and `the_next_scrub_begins_…` in
`tools/sim/tests/rewrites.rs`.

**Left open,** and since mended in [563](563-restarts-keep-a-scrub-from-ending.md) and
[564](564-slow-bad-sector-stalls-a-drain.md):

- A disk remembers only in memory what it has scrubbed. A node that restarts more often than a pass takes never finishes
  one, and then no next pass begins anywhere. A new coordinator also forgets which supernodes have finished.
- A drive that needs over 20 s to prove a bad sector counts as silent for that read. If it is a previous owner and the
  sector is a lost block's, its drain waits, and the status blames the network.

**Cost.** A pull that is lost while its sender is up makes that level's later pulls wait longer if they are lost too.
