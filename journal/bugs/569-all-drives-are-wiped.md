# A grid whose drives are all wiped takes no backup again (still open)

*2027-01-05*

**How it showed.** All 12 drives of 12 nodes were wiped and given up. Backups failed for good, and were told that "0 of 12
nodes are down" and to start them.

**Cause.** A term ends only if one of its disks answers (R5), and no disk has the log.

**Why the supernode does not begin again with an empty log.** That was thought through, and not built. The log is the only
record of more than blocks:

- Giving disks up destroys nothing (R20), so an operator who took unmounted drives for lost can mount them and has it all back.
  A leader with an empty state would release every container on them.
- Versions would be used again, and locked backups would be "no such key", under the identity of the grid that promised them.
- The tokens and their domains are in a log. Old tokens would go on working, but could be neither listed nor revoked by name.
- In a larger grid, the other supernodes' pointer blocks would be hits though their children are in no index. No survey would
  know of a loss (R10), so new backups would be acknowledged and unreadable. Every round would abort on an unknown child.

A safe restart thus needs a new identity, new tokens and a bar against the old disks, which is a new grid.

**What was changed.** Clients are told what has happened, and of the two ways out. The guide has them too.

**Tests.** `r20_a_grid_whose_disks_are_all_given_up_…` in `tools/sim/tests/terms/last_copies.rs` shows the message, and that
everything is there when the disks return. `tools/sim/tests/known_issues/all_drives_are_wiped.rs` still fails.

**Cost.** A field in the heartbeat's news of an outage.
