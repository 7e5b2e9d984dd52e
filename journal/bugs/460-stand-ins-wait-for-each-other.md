# Two stand-ins waited for each other

*2027-01-05*

**How it showed.** An attack on [426](426-spare-node-is-barred.md). Of 13 nodes, two were away one after the other, each for
longer than `rebuild_after`. Then the thirteenth failed, while repair was still under way. Each of the two now owned the
other's old slot, and the grid stayed `degraded` for ever.

**Cause.** A node takes a fragment of a container only once it has passed its other one on. Each waited for the other.

**Fix.** Owners that would wait in a ring do not wait, and are filled by the same task.

**Test.** `sparing::two_nodes_that_stand_in_for_each_other_do_not_wait_for_each_other`.

**Cost.** If only one of the two fills succeeds, one node may have two of a block's 12 fragments until the other does. The
margin counts that.
