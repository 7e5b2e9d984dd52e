# 1081. "Lost" is said only once the grid has taken it in

Ends [881](881-full-disks-cannot-note-a-failed-read.md), [890](890-idle-leader-hears-late-of-a-failed-read.md) and
[925](925-verify-condemns-what-returned-drives-hold.md).

[1240](1240-a-failed-read-is-kept-by-the-owners.md) brings the marks back, for the time until the map has a note.

**Problem.** The verdict ran ahead of the grid. A quarantine was sent once and never confirmed, so a client could be told of a loss,
back the data up again, and get a hit on the lost block. And `verify` slept 8 s in place of asking whether a drive had come back.

## A failed read

| Option | Why not |
|---|---|
| A record in the log | It takes all 12 peers, and reads fail just when some are away |
| The map as well as the peers' marks, and "lost" once either has it | It adds a sixth channel, and removes none |
| **The map alone** | Chosen |

A node reports a failed read with every heartbeat until it sees a note in the map. The leader quarantines the container at once
if it is told, and in any case when the note arrives. It *clears* the note once nine owners have verified the container, by checks
that began after the last failed read. A note carries a map version, or a late report would clear a newer one. The gateway says
"lost" only on the leader's word that a note stands, or that the log has the loss.

Writing the model down showed two holes that the old code had too. A second failed read did not restart a check that was under way.
And rot in a block that was out of reach anyway was no news, and was forgotten when the silent disks answered again.

## Drives that come back

The first design was a count of returning disks in the status, which `verify` would poll. It failed on reading the guard: a tenant's
token may not see the status, and so its `verify KEY` would have stayed wrong. So the gateway asks the coordinator before it says
"lost" (`ConfirmLoss`), and `get`, `restore`, S3 and `verify` all get the same answer. Nodes report the chains that their disks have yet
to offer to a leader, also when they register. A coordinator that has just started or woken first waits a second, in which any
node that is up registers four times. `verify` has no code for this any more.

## Cost

- Without a coordinator no read says "lost". It is retried, and ends with 75. Writers are still told that the block is missing.
- A failed read that no client was told is a loss can be forgotten: if no coordinator runs, the log cannot record it, and both the
  gateway's and the leader's node restart. The marks used to cover that case. The rot is then as unknown as any that nobody has read.
- Each failed read costs two maps, and often a second check of its container. The map holds at most 4,096 notes.
- A node that cannot reach any coordinator is not waited for, since nothing in the grid knows of it.
- The marks of old disks are reported once, and deleted when the map has them.

**No cure exists** for rot on four disks that nobody has read: a hit would have to read the data. A scrub finds it.

**Tests.** `tools/sim/tests/terms/quarantine.rs`, the last two of `last_copies.rs`, and `crates/gridvault/tests/grid/verifying.rs`.
