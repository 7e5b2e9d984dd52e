# verify-passes-a-broken-backup

*2027-01-05*

**How it showed.** The power failed just after a backup, and four disks came back without their last writes. `get`
failed, but `gridvault verify` said "every backup is whole".

**Cause.** It read the backups only if the status counted lost or doubtful blocks. These were unconfirmed, or not yet
checked, and a scrub passes over such blocks.

**Fix.** The status has a new field, `loss_ruled_out`: every leader has finished its checks, and neither they nor the map
suspect a loss. After the scrub, `verify` waits up to 20 s for that, and otherwise reads every backup.

**Test.** `a_backup_that_needs_an_unconfirmed_block_is_not_called_whole`, in `gridvault/tests/grid/verifying.rs`.

**Cost.** While any block is unconfirmed, or if the gateway is older, `verify` reads every backup; not measured. The
status itself goes on calling such a block unconfirmed, until a round has counted a reference to it.

**Attacked.** Containers were overwritten, cut short or deleted on four running nodes. `verify` called no backup whole that
`get` could not restore.
