# 5812. The health counted blocks that cost no backup, and showed an unknown count as 0

Left open by [1901](1901-rescuing-what-four-disks-leave-of-a-stripe.md), [2557](2557-an-old-loss-hid-new-trouble.md) and [3250](3250-known-issues-on-real-processes.md).
In one scenario the status had 172 lost blocks, of which 96 could be read. After an abandonment it stayed `unavailable` for 30 days with no backup left.

**One count served two purposes.** Placement, releases and commits must treat such blocks as lost, and still do. The survey now also says which of them are harmless, and only the
status subtracts those, as `weak_blocks`. They travel as a `PossibleLoss` that needs 255 slots, which 1870718e reads as no doubt at all. So no format changes.

**When does no root need an orphan?** 2557 called that unsound, since a count is as old as the last round. But R17 answers the same question before each kill. An orphan is condemned,
so a backup that takes it up must touch it. Receipts from before the last round that made orphans have been counted three epochs later. From then on, an orphan without a
recent touch is as dead as a killed block. One `gc` after the abandonment gets that far.

**Not healthy.** The grid does keep last copies and check commits slowly while such blocks exist, so it says `degraded`, with margins of 0. Once orphans are freed they are ordinary
condemned blocks, and count as lost again for the three epochs until they are killed.

**0 fragments.** After a restart no disk counts until a term has surveyed it, and with four blank disks no term begins. `fragments` stays a lower bound, and
`fragments_unknown` says when it leaves out disks that work.

**Not reproduced,** and still listed: `unavailable` after a drive's return or after `--free-orphans`, and a read-only drive that was called full.

**Tests.** `blocks_that_wait_for_their_rescue_do_not_count_as_lost`, `r22_lost_orphans_leave_the_grid_degraded…` and `fragments_that_nobody_has_counted…`.
