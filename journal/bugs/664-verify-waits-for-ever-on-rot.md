# `verify` waited for ever on rot that was out of reach

*2027-01-05*

**How it showed.** Blocks had rotted on three nodes, and a fourth was down. `verify --timeout 40s` still ran after nine
minutes, and had named nothing, while `get` failed.

**Cause.** Such blocks can be neither mended nor called lost, so the status counted none. The scrub kept reading them,
which counted as progress.

**Fix.** If some supernode has fewer than nine sound fragments while a node or a disk is away, `verify` reads every backup.
If all can be read, and that state lasts for its timeout, it exits 75.

**Tests.** `verifying::rot_that_only_a_node_that_is_down_could_mend_is_not_waited_for`, and the one after it.

**Cost.** That reading (not measured). The status still says `degraded` then, with 8 fragments and a margin of 0.
