# 5011. Pauses in turn moved every slot, and filled the grid

**Found by:** A test of limits, on real processes.

**How it showed.** Thirteen nodes, 74% full, each paused for 2 s in turn. Nearly every slot began to move, the copies filled every
disk, and backups stayed refused.

**Cause.** A node that was back, and still on probation, was the only spare when the next paused. It took that one's slot, which
ended the wait for its own. A previous owner freed nothing until its whole slot had moved.

**Fix.** A home is barred from other slots, and is recalled to its own if that frees a stand-in that is needed. A nearly full disk
deletes each container once it has passed it on (`release::passed_on`), which also frees a grid that is wedged already.

**Tests:** `r12_pauses_in_turn_move_no_home_and_no_more_than_was_written_meanwhile`, the theme `servers`, and
`r13_a_disk_that_is_nearly_full_deletes_each_container_as_soon_as_it_has_passed_it_on`.
