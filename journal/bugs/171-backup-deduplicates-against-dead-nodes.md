# 171. Backups deduplicated against dead nodes

**How it showed.** Four peers of a supernode died, and its leader lived. Backups of unchanged data exited 0, and could
not be read.

**Cause.** Eight peers cannot end a term, and the leader went on counting each dead owner's last inventory.

**Fix.** `protocol/survey.rs` is now the one place that says which fragments count, and it counts only the answers to
the present survey, from disks that work. A leader also surveys as soon as the map suspects a loss, does not sleep on
while it does, and keeps taking inventories beside maintenance tasks, which can wait for minutes. Owners that are late
but alive are asked again before anything is called out of reach, and refusals from a later term show no loss.

This leaves the seconds between the deaths and the next survey. Those are closed by the evidence that a backup gathers
for itself; see the entry on backups that were acknowledged on unreachable blocks.

**Tests.** `r6_a_block_is_no_hit_while_four_…` and `r6_a_leader_that_is_waiting_for_a_repair_…`, in
`tools/sim/tests/terms/evidence.rs`.

**Cost.** An owner that misses one inventory counts as behind until it answers the next. A leader that is cut off from
four peers reports its blocks missing, so clients may send some again. A busy leader takes one more inventory every 5 s.
Speed: not measured.
