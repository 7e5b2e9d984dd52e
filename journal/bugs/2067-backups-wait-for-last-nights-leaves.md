# 2067. Backups wait for last night's leaves

**Found by** an independent test of the backup client. While a supernode was down, a third of `backup --replace` runs
and of disks with deltas exited 75, though a full read went round it.

**Cause.** Only the read of the catalog gave up early.

**Fix.** All reads of the last version share that rule, in `OptionalReads`.

**Test.** `while_a_supernode_is_down_backups_go_round_their_last_versions_and_hide_no_missing_mount`. Its first form
began as soon as the status said `unavailable`, and failed: gateways learn what is down a little later, and a backup
decides at its start.
