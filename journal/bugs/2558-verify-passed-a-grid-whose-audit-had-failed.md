# 2558. `verify` passed a grid whose audit had failed

**Found by** an independent test of upgrades. Another bug had brought back a version whose blocks had been collected. Rounds failed on it, and `verify` said that every backup was whole.

**Cause.** `verify` walks the backups only if the status has not ruled out a loss. That went by the surveys, which know only the blocks that are in an index.

**Fix.** No loss is ruled out while an audit or a round has failed.

**Test.** `no_loss_is_ruled_out_while_an_audit_has_failed`.
