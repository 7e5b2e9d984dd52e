# 4920. Checking the tests that changed after 1870718e

A model that wrote none of them read the changed tests and checkers at eedd890e, and ran nothing. These are weaker than they were, and are still to be made strict.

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
