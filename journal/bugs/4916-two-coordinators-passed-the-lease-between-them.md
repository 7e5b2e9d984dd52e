# 4916. Two coordinators passed the lease between them, and the third never had it

Found by the simulator's random runs: seed 97 at f8a9667b. Only one of three coordinators reached a node that had restarted. The other two were blind, offered the
lease in turn, and took it from each other for a minute, while no backup could be stored. Standbys look at fixed intervals, so the same one won every race.

A coordinator that has lost the lease while blind now waits two looks longer than the others. With that alone, the seed passes.
`the_only_coordinator_of_three_that_reaches_a_returning_node_gets_its_turn` has the situation, but passed without the cure too: its twelve grids do not meet that phase.
