# 940. Returning disks were swept of the backups that the grid had gone on without (partly open)

**How it showed.** A tester, on real processes: see [926](926-forced-rebuild-and-forget-destroy-returning-disks.md). After a forced
rebuild, or on an old copy of one disk, the other disks were given up. They returned undamaged, and their newer backups were deleted.

**Cause.** Disks that are given up count as fenced. So a term could end on a few stale answers, short of acknowledged batches or of whole
later terms. Nothing recorded that, and leaders released the returning disks' containers and logs as they would any leftovers.

**Fix.** The map records a *cut* for each term that ends on under 9 answers (`Ending::cut`). A disk that meets a cut which its saved map
lacks, and whose log or containers lie beyond it, sets all its chains aside in `set-aside/N` (`node/peer/cuts.rs`). Only then does it save
the map, sweep, or let a leader claim its files. The recovery tool and `inspect` read that folder as a disk. The node logs an error.

The disk then serves as before. Keeping it out of the grid was rejected: a batch that was in flight at a power cut looks the same as an
acknowledged one, and that disk must still heal lost blocks. This way a false alarm costs only space.

**Test.** `tools/sim/tests/terms/cuts.rs`: an old copy, a forced rebuild, and ordinary returns, which set nothing aside. The mutation is
`r20-a-returning-disk-sets-nothing-aside`. On real processes, the tester's three cases that destroyed backups now end with
`recover.py` giving all ten back, byte for byte. The random runs have no fault that takes a grid back in time.

**Cost.** A map without cuts is encoded as before. A cut takes some 25 bytes in every later map and delta, for good, and programs from
before this change cannot decode such a map. A disk that sets its files aside makes a link and a sync for each, and takes part in no new
term meanwhile. The space stays in use until the operator deletes the folder. If links or copies fail, so does the disk. A disk whose saved
map has rotted knows of no cut, and so, in a grid that has one, sets its files aside needlessly.

**Attacked.** A tester, on real processes, had both sides of a grid cut the same term at the same place. The returning disks took the
other side's cut for their own, and were swept. So they were if the stale side knew an earlier cut, and so recorded none for a term that
was read-only. A cut now names its author, and only that author's read-only terms add none. The test is `r20_disks_keep_their_later_backups_though…`,
for the first case. The tester also found that a node kept the folder's files open, so that deleting it freed no space. They are closed
now, which only the tester's script has checked.

**Still open.**

- The grid does not take those backups in, and neither `status` nor `verify` mentions them. The two scripts of 926 ask for them with
  `get`, and so are still expected to fail.
- Such a backup may have blocks in a supernode that was not cut. On disks that set nothing aside, garbage collection may free those. The
  expected failure is `tools/sim/tests/known_issues/set_aside_backup_loses_blocks_elsewhere.rs`.
- If the returning side has the higher terms, a later `rebuild` prefers it. What the stale side has acknowledged meanwhile is then not set
  aside, since its disks know the cut. A review of the code found this, and the simulator confirms it after an old copy of the registry:
  the stale side's disks are emptied, and the grid says that it is healthy. The expected failure is
  `tools/sim/tests/known_issues/rebuild_prefers_the_side_that_returns.rs`.
- A disk sets nothing aside until its node accepts a map with the cut. After an old copy of the registry it may never do so, though the
  documents at first promised that, and so did `node forget` ([945](945-old-registry-copy-makes-a-second-grid.md)). So the guide again says to copy such disks first.
- The chains of supernodes that split on the returning side stay, and the grid does not settle ([946](946-returning-disks-keep-chains-of-a-later-split.md)).
