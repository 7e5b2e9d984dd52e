# A test of four losses could miss the data

*2027-01-05*

**How it showed.** `beyond_three_losses_reads_fail_and_new_backups_heal_what_they_upload` failed once in CI, and then once in
36 runs here, where it demands that `get` fails.

**Cause.** The test was wrong, not the grid. It killed four peers of the *first* supernode. But its backup of 32 MiB lies in
only 5 to 9 of the 16 supernodes, chosen by the grid's random salt. In 1 of 25 new grids, no supernode that had all four
nodes held any of it, so nothing was lost.

**Fix.** It kills four peers of the supernode that holds most. Its assertions are unchanged.

**A sibling in the harness.** Each grid took one turn for every eight cores, so on a machine of eight cores or fewer the three
tests with two grids waited for themselves for ever. A test's grids now share a turn.

**Cost.** None: only tests changed.
