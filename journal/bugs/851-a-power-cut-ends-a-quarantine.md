# 851. A restart of all peers ended a quarantine

**How it showed.** A review of the code: [830](830-grid-vouches-for-what-a-read-found-lost.md) left it open, with an expected
failure. A read failed on a lost block, and all 12 peers restarted before repair had recorded the loss. A new backup of the same
data then relied on that block, and was broken too.

**Cause.** The peers' nodes kept the quarantine only in memory.

**Fix.** Before a node answers a `Quarantine`, each of its disks that has the container makes an empty file beside it,
`quarantine-T-N.S`. A mount imposes the quarantines of those files again. A file goes when its quarantine is lifted, or with its
container. One that was inherited in a split stays until the node has heard both children lift it. One that stays for too long
costs only another check.

**Tests.** `r10_a_quarantine_outlasts_a_power_cut_of_all_peers`, and the former expected failure,
`r10_no_backup_relies_on_a_block_that_a_read_failed_on_before_a_power_cut`, in `tools/sim/tests/terms/quarantine.rs`.

**Cost.** Two syncs on each peer when a quarantine begins, within the half second that the sender waited already. No message has
changed. Older programs ignore the file, so the format's number stays.

**Left.** One mark on one owner is enough. There is none if all 12 disks have no room at all or have failed, or if all lose power
while they still need more than that half second. See [881](881-full-disks-cannot-note-a-failed-read.md).
