# 5630. Clients of one image crowded a home

**Who found it.** A study of the night at full size in the simulator, and then a run of 50 clients on 16 real nodes. A property test on the
fake grid found the last four kinds below.

**How it showed.** Up to 74% of the clients had their tops at one home. One disk then served that share of a grid of any size.

**Cause.** Blocks that differ for each client took their home from a block that all clients have.

| What crowded | It took the home of | Now |
|---|---|---|
| Own pointer blocks | Their first own child | A home from the key and the first block's hash |
| Deltas without a bundle | Their base | The same |
| A bundle, in any night or a small object | Its least leaf, even if that was stored | Its least leaf that the grid lacks |
| A list without a bundle | Its last leaf | Its own hash |
| A changed segment of the image | Its own hash, but every client wrote it again | It is asked for first |
| Lookups of a later night's own changes | Each hit on the image's update | They are asked for only where one of them has been found |

**Fix.** [5630](../5630-no-home-by-shared-data.md) has the choices.

**Tests.** `crates/client/tests/backups/crowds.rs`. Before the fix, 11 to 21 of its 24 clients wrote at one home with an image, as clones, and with
shared files, and 6 with a common header. Zeros and one long stream never crowded. In `healing.rs`, `r22_a_copy_under_another_key_heals`, and
`r22_the_trees_of_earlier_releases_heal`.
