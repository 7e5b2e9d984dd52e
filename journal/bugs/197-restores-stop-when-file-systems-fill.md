# Restores stopped when other programs filled the file systems

Also shown as `full-file-systems-stop-restores`.

**How it showed.** Another program filled the file systems of a healthy grid. Within seconds, and with every node up, up
to 40 of 40 backups could not be restored.

**Cause.** A lookup needs a term, and a new term needs nine disks to save a map and a promise. Those writes met ENOSPC,
which failed the disks.

**Fix.** The journal has an *overflow* (R13): two files that are allocated beforehand and overwritten in place. When a
commit finds too little free space, it and all later ones without fragments go there, and their edits are laid over the
files in memory. Each commit saves the net effect of them all, so promises and maps never use it up. Once there is
space, the edits are written out, under the same mount and so with no new terms. A file of ballast that is deleted for
room would not do, since the other program takes what it frees.

A second cause showed once that worked. A peer that restarts gets a stand-in. If that had no room for the log, it never
joined, and the slot never went back to its full owner, so four restarts ended all reads. Such a slot now goes back.

**Tests.** `tools/sim/tests/shortages.rs`, on disks that take whatever is freed:
`r13_restores_go_on_while_file_systems_are_kept_full…`, `r13_a_deletion_on_file_systems…` and `r13_peers_that_restart…`.
Three older scenarios expected full disks to fail or to hide their journals' fragments, and now expect the opposite.

**Cost.** Disks are at format 6, which older programs refuse; format 5 is still read. Each disk sets aside 1 to 64 MiB,
and more for a large map. A commit makes one more `statvfs`, and a mount a few more syncs. While a disk overflows, each
commit writes all of the overflow twice. Speed was not measured. [operations.md](../../docs/operations.md#a-full-grid) says
what still waits.

**Attacked.** A replay applied the overflow without first making it durable, so a kill and then a power cut could leave
half of a commit. It now does (`an_overflow_that_a_killed_process_left_unsynced…` in the journal's unit tests). A mount
read the disk's id before the journal, so a new id that was only in the overflow was missed, and could turn up at a later
restart (`a_new_id_that_is_only_in_the_overflow…`). What held: a bad sector in either copy
(`r13_a_deletion_in_the_overflow_outlasts…`); a grid of d86f5c5 that was killed under load and then upgraded; that
program's refusal of the new disks; and `inspect` and `recover.py` on disks that overflow.

**Still open.** A file system that copies on write cannot overwrite the overflow, so its disk fails. Lookups without a leader
(R7) then kept restores going in 10 of 12 simulated cases. They do not if a key's last write is in doubt, or a failover is cut
short ([223](223-restore-needs-a-coordinator-after-one-node-fails.md)). The latter is an expected failure,
`tools/sim/tests/known_issues/copy_on_write_file_systems_kept_full.rs`. No fix has been tried.
