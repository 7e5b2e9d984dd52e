# 946. Returning disks keep the chains of a later split (still open)

**How it showed.** A tester, on real processes, repeated the forced rebuild of [940](940-returning-disks-set-cut-off-backups-aside.md) with
supernodes that had split on the newer side. The disks that returned set their files aside, but also kept the chains of the children that the
stale map lacks: 40 to 59 MiB on disk, for 4 to 6 MiB of backups. In 3 runs the grid was healthy but did not settle, even after `gc --audit`. In 6 it
stayed `unavailable`, and a backup from before the fork was not healed; the longest wait was 90 s. Both happened before 940 too. Without the split,
the grid settles.

The recovery tool gave the newer backups back, and new backups and splits worked.

**Cause.** This comes from reading the code. The sweep (`node/peer/sweep.rs`) finds no supernode in the map that descends from such a chain,
takes the map for older than the disk, and tries again without end. That the older backup is not healed is probably R20's limit on splits.

**No fix was tried,** for lack of time. A chain that has been set aside could be deleted, which would free the space, but heal nothing.

**Test.** `tools/known-issues/operations/returning-disks-keep-chains-of-a-later-split.py`, which is expected to fail in either of the two ways.

**Cost.** None, since nothing has changed.
