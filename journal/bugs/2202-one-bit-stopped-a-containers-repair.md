# 2202. One flipped bit stopped a container's repair

**Who found it.** An independent test of the core, on real processes.

**How it showed.** After four losses with mixed parities, one bit on a fifth disk kept 34 whole backups on eight fragments for good. The idle nodes
used twenty times their usual CPU time.

**Cause.** An evacuation moved all its blocks or none, and nothing recorded the one that it could not read.

**Fix.** These blocks are now repaired in place ([2200](2200-repair-of-eight-and-four-filled-the-grid.md)), which rescues what it can of a broken stripe and records
the rest. The rescue of a last batch goes block by block too, and has those that it cannot read judged as a reexamination would.

**Test.** `r6_a_bad_sector_on_a_fifth_disk_costs_only_the_blocks_that_depend_on_it_and_repair_comes_to_rest`.

**Cost.** None.
