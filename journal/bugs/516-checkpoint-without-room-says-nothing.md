# A checkpoint that had no room was no obstacle

**How it showed.** A seed of the theme `full-disks`: the grid stayed degraded, with no obstacle and 0 seconds left.

**Cause.** A new owner had joined its term and then had no room to fetch the checkpoint. Leaders reported a lack of
room only for containers.

**Fix.** A leader also reports it while a full owner lacks the checkpoint. The owner goes on trying, as before.

**Test.** `r13_a_full_owner_that_lacks_the_checkpoint_lacks_room` in `crates/protocol/src/maintenance/tests.rs`.

**Cost.** A full disk that is checking its checkpoints after a restart also shows as `room`, until it has done so.
