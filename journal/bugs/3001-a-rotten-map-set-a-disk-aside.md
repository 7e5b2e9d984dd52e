# 3001. A rotten map made a disk set its files aside

**Found by** an independent test of the core. Four nodes had once been given up. Much later one bit of another disk's `map` flipped. That disk said that it had
backups which the grid had lost, and kept all its files for good.

**Cause.** Only the saved map said which cuts a disk had heeded. Without it every old cut was new, and every later batch seemed to lie beyond one.

**Fix.** A disk also keeps an empty file, named for a digest of its map's list of cuts. The cuts up to one with that digest count as heeded. If a rebuild has
reordered the list, or the file is missing, the disk errs as before, by keeping.

To ask whether the disk's log is on the present history lost: after a failover the map no longer shows that.

**Test.** `r20_a_disk_whose_map_rots_long_after_a_cut_sets_nothing_aside`.

**Cost.** One empty file and one sync for each new cut, which nothing waits for.
