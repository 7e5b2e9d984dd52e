# 5814. A client that sends what ours never does

**Problem.** Both ways to a parent without its child ([4904](bugs/4904-a-parent-was-stored-without-its-child.md)) needed writes that our client never makes. A thousand seeds
could not find them, since the simulator ran only our client and an attacker whose requests are refused.

`sim/unusual.rs` has 24 writers on six leaves. Each sends a line of pointer blocks, every block up to three times, plain or as a zstd frame, with receipts of three ages, in up to three
attempts at once. It hangs up on a fifth of them. A checker queries the tops, and checks and reads each that is a hit. The client has scenarios of its own, so no seed is redrawn.

| Try, with each cure taken out | The expired copy | The copy with fragments |
|---|---|---|
| Six writers that each read their own tree back; leaders die | Found | Not found |
| They also have the grid check the tree | Not found: a writer that checks is seldom writing when an epoch turns | Not found |
| 24 writers, and one checker apart | Found with three of three shifts of the seeds | Not found |
| All nodes die at once | | Found with three of seven shifts. A query hides a parent whose tree is in doubt, so the checker seldom meets it. |
| **A batch is held back from some peers first, and the status must then have no lost block** | As before | Found with four of four shifts |

**The wrong guess** was that a leader's death leaves a batch on too few disks. Any peer that stays up testifies that the batch was never acknowledged, and the term ends without it. The scenario
that 4904 named for this way had the same flaw, and passed without its cure. Only a mark in another test caught that mutation. It now kills all peers, and fails without the cure.

Two mutations in `rules.toml` name the client's scenarios. The property test `r2_no_refused_request_changes_the_state` exists, and covers the key's leader, which decides every root request.
