# 1080. One answer to "can this be read?"

**Problem.** A leader kept the answer in `Reach`, six fields of `Reconciler`, six of `History` and `Undecodable`, each behind its
own lock. Every node kept quarantines too, every disk kept marks of them, and inventories and attestations carried them back.
`Reconciler::survey` was 115 lines of decisions among locks and calls, so only the simulator could test any of it.

**Decision.** `protocol/health` holds all of it. The leader feeds it nine kinds of event and carries out two kinds of effect.
Writers, repair, releases and the coordinator only read it, and a container is `Sound`, `Short` or `Quarantined`. The logic for
damaged blocks and strays was moved as it was. What changed is in [1081](1081-lost-is-said-once-the-grid-has-taken-it-in.md).

**Special states,** counted by reading, from the design review's 16 of a block and 32 of a disk.

| | Before | After | |
|---|--:|--:|---|
| A block | 16 | 15 | *Undecodable* is gone: a fill that fails without a record keeps its container in quarantine |
| Forms of a quarantine | 6 | 3 | At the leader, at a node only, marked on disk, marked in the overflow, an ancestor's, just lifted; now unnoted, noted, cleared |
| Ways for it to travel | 5 | 2 | `Unreadable`, `Quarantine`, inventories, attestations, marks; now `Unreadable` and the map |
| A disk | 32 | 33 | *Moving*, from [1082](1082-the-margin-while-slots-move.md). Slow reads make a disk *slow* or *stalled*, which it could be before |

So the aim of fewer states is met for blocks, and missed for disks. Most of a disk's states are in the store. Merging *unverified*
into *unproven* was considered and left: a disk in which rot has been found is the first and not the second, and so would count in
the margin while its files are checked.

**Model.** `health/tests.rs` searches every order of 13 steps (rot, failed reads, checks, reports, drafts, maps, new terms and power
cuts) over the code that ships. It was designed on paper first, and the search was written with the code. Two weaker rules fail in it,
which a test asserts: to say "lost" once the leader knows, and to say it while the map has any note.

**A wrong guess.** Four scenarios failed after the move, and looked like faults in it. The cause was one more task for each disk,
which shifted every later random number. Without that task all passed unchanged, which is also the best evidence that the move
changed nothing. One of the four was the open bug of [1084](1084-scrubs-beside-a-node-that-keeps-restarting.md).

**Cost.** `Map::loss_suspected` stays, since it is raised before any leader has looked. The rest is under one lock, which a survey
holds for reading while it sums up the containers.
