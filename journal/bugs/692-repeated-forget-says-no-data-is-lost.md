# 692. A repeated `node forget` said "No data is lost" of a node with last copies

**How it showed.** Found by a tester, on real processes. With four nodes down, `forget --accept-data-loss` said to keep the disks.
A second `forget`, or the client's own retry of the first, exited 0 with "No data is lost".

**Cause.** A forgotten node has no disks in the map, and for no disks no supernode was looked at.

**Fix.** A supernode that is short of fragments counts against every `forget`.

**Test.** `failures::five_nodes_that_are_down_are_given_up_only_on_request_and_bring_their_backups_back`, which now asks twice.

**Cost.** While blocks are out of reach, a dead node that has no disks needs the flag too.
