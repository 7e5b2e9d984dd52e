# 1024. Two waits in placement, and a folder of everybody

Its open case is mended in [1321](../1321-a-term-that-added-nothing.md).

**A hung disk waited for a spare's probation** ([951](951-a-hung-disk-waits-for-the-spares-probation.md)). An owner that hangs or is
cut off may now be relieved by a disk on probation, ranked last, if that disk has no commit waiting. The first version let two
hung owners stand in for each other, since one that has just been replaced is free and looks idle. A unit test caught it. The
cost is one more failover if the spare hangs again.

**A full grid waited for `--rebuild-after`** ([928](928-full-grid-ignores-added-nodes.md)). A change of schedule made the scenario of
928 fail at seed 6, in the case that was left open: up to three full owners were expected back, and no slot moved meanwhile. A
disk that holds over three quarters of its capacity in the grid's own files gets no room by waiting, so it is now replaced for
good. One that other programs have filled is still expected back, which spares copying its slots for a passing shortage. 928's
script, which had failed 3 of 4 runs, passed 3 of 3.

**A rebuild in a folder that anybody may write** ([901](901-rebuild-in-a-groups-folder.md)) left a registry that the coordinator could not
read. 901 would not refuse, since the coordinator's own user looks the same. But there is a way out for that user: once the
coordinator has run, its files say who it is. So such a folder is refused while it is empty. A folder that `rebuild` has to
make belongs to whoever runs it, and nothing can say otherwise.

**Seen, and not mended.** If other programs fill every file system while a batch is in flight, up to three peers get stand-ins that
have not yet noticed that they are full too. Those cannot copy the log. After one more failure the term cannot end until there
is room. `r13_peers_that_restart_one_by_one…` met that under two of three schedules, and then waits in vain for a failover.
With 12 seeds of those steps, every backup was restored meanwhile, and the grid recovered once it had room.
