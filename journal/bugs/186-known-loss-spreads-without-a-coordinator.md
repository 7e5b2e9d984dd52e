# A known loss spread while no coordinator ran

*2027-01-05*

**How it showed.** With no coordinator, a restore found a block rotten beyond repair, and the status showed the loss. A
minute later a backup of the same data was acknowledged, and could not be restored.

**Cause.** Other supernodes learnt of a loss only from the map, which only a coordinator changes. They went on giving hits
on pointer blocks.

**Fix.** The gateway gives such a hit only if every leader has just told it that it knows of no loss
([185](185-backup-acknowledged-on-unreachable-blocks.md)). A leader that does not answer, or has no survey yet, counts as
a loss. The map's flag only saves the question.

**Test.** `r10_a_recorded_loss_does_not_spread_while_no_coordinator_runs`, in `tools/sim/tests/terms/attesting.rs`.

**Cost.** That of 185. A grid without a coordinator still gives hits on pointer blocks, unless a leader is down too.

## Attacked

A leader gave its word from its last survey, and takes the next only when all its tasks have ended. While one of them
waited, for up to 90 s, a loss that another had recorded was in neither that word, nor the status, nor the map. The lost
leaf was reported missing, and its parent was still a hit. Now the last survey is read together with the losses in the
leader's state. The test is `r10_a_recorded_loss_does_not_spread_while_other_work_holds_up_the_next_survey`, in the same
file. The cost is a pass over the damaged blocks for each report that has no loss yet; it was not measured.
