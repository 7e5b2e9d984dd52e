# 4380. A writer's name lapsed after a day, and a killed node still held its disk

Two tests failed on a commit that had passed them ten minutes before.

**`a_grid_of_8b3531ea_opens_whole`** was taken for chance, and was not: it then failed 24 times of 24. Its fixture had
just become 24 hours old. `ls --json` took the names of tokens from the list of last night's jobs, which drops an
administrator's job after a day, so `token` became null. An administrator now asks for the list of tokens. Other readers
may not, and still go by the jobs, which name every client.

The fixture of 9d180e52 would have failed a day later. All five fixtures have now been run with every clock 45 days
ahead, and pass.

**`a_spare_from_another_grid_keeps_no_node_down…`** waited five minutes for a line in a node's log. It did not fail again
in 36 runs at a load of 160, so this cause comes from reading and from the test's duration, which fits its first wait.
The harness's `kill` returned once the signal was pending. A process whose thread is in a sync keeps its ports and its
disk's lock until that ends. `local start` waits for that, but four tests start the node by hand, and it would have
exited at once. `kill` now waits for the last thread, and the test shows the log if the node ends.
