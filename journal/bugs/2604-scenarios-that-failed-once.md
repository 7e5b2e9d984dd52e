# 2604. Scenarios that failed once

Before 0.2.0 one test of `ailments` and one of `full` had each failed once, and then passed with no fix. Neither name nor output was kept.

**How that can be.** A scenario replays from its seed, but any change to a message acts like a new seed. So a scenario that holds for most seeds
fails on one commit and passes on the next. A search for another source of chance found none: every `select!` is biased, and tokio's dice are seeded.

**The search.** `GRIDVAULT_SIM_SHIFT=N` adds N to each scenario's seed. Both files ran with the shifts 0 to 7.

**`full`.** `r13_a_full_grid_that_has_no_room_to_check_its_last_batches…` failed with one seed of 22. It filled 15 disks until the fullest had
72%, destroyed three, and expected repair to lack room. With that seed the filling stopped at 7.0 MB, for which 12 disks have room, and the grid
was rightly healthy. The filling now also goes on beyond 7.0 MB. No assertion has changed. That this was the test that failed then is a guess.

**`ailments`.** Nothing failed, so its cause is not known. The scrubs and repairs that it tests have been rewritten in part since.
