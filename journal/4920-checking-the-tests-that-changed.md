# 4920. Checking the tests that changed after 1870718e

A model that wrote none of them read the changed tests and checkers at eedd890e, and ran nothing. These were weaker than they had been. The second table says what became of them.

| Where | What it no longer checks |
|---|---|
| `sim/history.rs` | It accepts a conflict for any write that bears an uptime, if its key has a version. It should demand a later one of the same boot. |
| `sim/nemesis/harm.rs` | A scrub that stays undone for a minute is passed over, and should fail the run. |
| `sim/destruction.rs` | While a grid is overcrowded, waits revive dead nodes or give them up with `accept_data_loss`, which can hide a wrong refusal. |
| `terms/room_for_repair.rs` | It adds five nodes for four, since grids now fill 4% further, and no longer reads at the first healthy instant. |
| `placement/tests/failures.rs` | One limit fell from 60% to 54%. |
| `sidelines.rs`, `silence.rs` | The ends of terms are not bounded during twelve added minutes. Nothing destroys three peers beside a sidelined disk, and nothing measures the bytes that its return copies. |
| `grid/s3/unordered.rs` | The mirror's refusal for a version that may be newer, and the guarded `rm` |
| `grid/upgrades.rs` | It meets the real release, but only in the nightly check ([4910](4910-opening-level-13.md)). |

The changes to `full.rs`, `ailments.rs`, `stragglers.rs`, `s3/overtaken.rs`, `standby.rs` and `second_site.rs` follow from the new rules. No other was found weaker.

Another model, which had written none of them either, then went through the list:

| Where | Now |
|---|---|
| `sim/history.rs` | A conflict needs a live version of the same boot with a higher uptime. |
| `sim/nemesis/harm.rs` | A scrub that stays undone fails the run, after the 300 s that the scrub itself has. One minute would be too short, since other faults go on. |
| `sim/destruction.rs` | It passes the flag only while the status shows unconfirmed blocks, so a wrong refusal fails the wait. Reviving is right: it happens only when a healthy grid says that it is overcrowded for lack of nodes. |
| `terms/room_for_repair.rs` | It reads at the first healthy instant again. Four nodes are not enough: 19 nodes at 65 to 81% stay `degraded`, with the obstacle `room`. The test demands that obstacle before it adds a fifth. That is a cost of grids that fill further. |
| `placement/tests/failures.rs` | Right as it was, since disks now stand in up to 90%, and not 75%. It has both limits, and at 60% demands that no home changes. |
| `sidelines.rs`, `silence.rs` | The terms of the twelve minutes are bounded. Three peers are destroyed beside a sidelined disk. Its return may copy no byte that it had. |
| `grid/s3/unordered.rs` | Right as it is. The rule has changed: `rm`, and a mirror that follows it, are how a doubt ends, and only a displacement is refused. The property test in `refusals.rs` must now meet that refusal. |
| `grid/upgrades.rs` | Unchanged. It needs a second build from a full clone, which only the nightly check has. |
