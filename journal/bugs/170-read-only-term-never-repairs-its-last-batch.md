# 170. A read-only term never repaired the last batch before it

**How it showed.** On 12 nodes a leader died just after a backup, so the next term could not write. Disks were then
replaced one at a time, each when the status gave a margin of 2. The fourth lost the backup.

**Cause.** The last batch's blocks were unconfirmed. The survey left them out, so they were in no margin, and only a
reexamination filled them, which needs all 12 peers.

**Fix.** While some owners are away, the leader fills each container with damaged blocks on the others, at once and then
every 20 s. Only the record that a block is whole waits for 12 peers. A batch of unconfirmed blocks counts in the margin
by the files that reach its end and have no holes, and goes before all other repair if it has no fragment to spare. One
that fewer than 9 disks have is left out, since it was most likely never acknowledged, and no such batch makes a grid
`unavailable`. A batch that can be read is no longer called lost because four of its previous owners are away.

**Tests.** `r6_a_read_only_term_repairs_…`, `r6_the_margin_counts_a_last_batch_…` and, against false alarms,
`r6_a_batch_that_was_never_acknowledged_…`, in `tools/sim/tests/terms/evidence.rs`. With the repair and the count in the
margin both taken out, 10 of the 112 seeds in 0..1000 that have the theme `attrition` fail, at the check of the margin.

**Cost.** Inventories and surveys have new fields, so the peer protocol is 7. No file format changes. A read-only term
reads each container that has damaged blocks every 20 s, as a writable one does. Speed: not measured.
