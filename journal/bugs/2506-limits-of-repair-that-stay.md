# 2506. The limits of repair that stay, and why

Each of these known issues was looked at again for a cure.

## Tried, and worse

**Four disks that cannot append to their logs stay failed** ([882](882-a-bad-sector-at-the-end-of-a-file-fails-the-disk.md)). The attempt let a disk give up
what it cannot read without asking the others, as it does for a container. The four then went on by themselves. But errors that strike many disks and then pass now
cost acknowledged batches: in `r11_disks_that_cannot_append_to_their_logs_keep_them_and_return_when_the_errors_pass` the supernode stopped, and with
unreadable journals a backup was denied. A disk cannot tell the two cases apart, and an operator can, so the attempt was dropped. Without a coordinator no term could
take the disk back, and without room it could take no writes. `four_disks_that_cannot_append_to_their_logs_go_on_by_themselves` is the expected failure.

**A stripe's readable blocks count as lost while there is no room to move them.** To move them regardless filled the grid
([2211](2211-rescues-from-rotten-stripes-filled-the-grid.md)), and to call them "in doubt" kept `verify` from naming their backups
([2201](2201-whole-backups-were-called-beyond-repair.md)). Nothing new was tried. `blocks_that_wait_for_their_rescue_do_not_count_as_lost` is the expected failure.

## Without a cure

**A failed read that nobody can note** ([1240](1240-a-failed-read-is-kept-by-the-owners.md)). If neither the registry nor any owner's disk can be written, and
all who were told restart, the supernode is bit for bit one in which nothing was read. A note on other nodes' disks would not do, since a term can begin without them. Its client was told
only to try again.

**An open backup waits for a dead previous owner** ([1700](../1700-a-recorded-loss-that-is-not-final.md)). Nothing tells a dead disk from one that is about to return with
the block. To refuse is the wrong and final answer that 1700 removed, and to commit would break R10. `node forget` ends the wait.
`r10_a_recorded_loss_refuses_no_commit_for_good_while_a_silent_disk_could_undo_it` has both endings.

**Restores that exit 75 for a key in doubt** ([1042](1042-last-known.md)). The peers look the same whether the last batch was acknowledged or will be void. Only a new
term decides, and that takes a coordinator and disks that can be written.

**A drive from before a compaction** ([1500](../1500-compaction-makes-stripes.md)). Eight columns of *L* bytes leave *L* unknown bytes of a stripe, which affect at most four data
columns. The old drive has a ninth of each block, so only about 4*L*/9 of its bytes say anything about those. No decoder can do with that. Only giving up stripes would cure it, for a case
beyond the promises.

## Not reproduced

| Suspicion | What was run |
|---|---|
| Rot after a power cut on XFS ([584](584-two-old-suspicions.md)) | Eight cuts of 3 or of all 12 real nodes on XFS, under small and large backups, each followed by `verify`. No node logged rot, and all 294 backups restored. That fits 584's explanation, a failed read. |
| Restores that failed within the margin (584) | Each random run with hidden harm now compares the margin with the disks as soon as its scrub has succeeded. [712](712-idle-dead-drives-stay-in-the-margin.md) remains the likely cause. |
| A benchmark that ran out of time on a well-filled grid ([1620](1620-compacting-ahead-of-need.md)) | Its script was not kept. One smaller run had 13 real nodes of 128 MiB, 80% full, with 15% of garbage in half of the data. Filling took 43 s, `gc` 7 s and a new backup of 64 MiB 2 s, on a busy machine. No phase stood still. |
| A Btrfs disk that fails for a moment ([395](395-compaction-fills-btrfs-and-fails-all-disks.md)) | One more run of its script, which passed. The script stays, since the race is rare. |
