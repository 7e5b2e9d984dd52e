# 2167. A sync back brought a third grid's backups along

**Who found it.** An independent test of the cure of 2157.

**How it showed.** Two grids had copies in one domain of a second site. A sync back gave one of them the other's
backups, if that domain was `default`, or the target was named with `--domain`.

**The cause.** The target was given every salt of the source.

**The fix.** A domain whose copies the source holds is given only the source's own salt. Any other takes
`--copies-from`. To refuse a second grid's `default` would have stopped setups that the manual describes.

**The test.** `a_sync_back_brings_no_third_grids_backups_along`.
