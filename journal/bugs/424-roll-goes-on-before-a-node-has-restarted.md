# `node roll` went on before a node had restarted

*2027-01-05*

**How it showed.** With a command that returns before its node goes down, as `reboot` does, `node roll` ran it for five
nodes within 0.1 s and reported success. Then all five were down at once.

**Cause.** It waited only for a healthy grid with the node up, which was still true of the old process.

**Fix.** The status shows each node's mounts, which are drawn anew at each start, and `roll` waits until all of them have
changed. It also restarts no node while no coordinator is active, and says what it is waiting for.

**Tests.** `growth::a_rolling_restart_waits_for_a_node_whose_command_has_returned_before_it_stopped` and
`growth::a_rolling_restart_does_not_begin_without_a_coordinator`.

**Cost.** The status has one more field. `roll` refuses a grid of an older release, which lacks it. A node all of whose
disks are mounted again after a shortage, just between the command and the restart, would pass for restarted.

**Attacked.** It [left nodes out in silence](461-defaults-that-passed-for-answers.md).
