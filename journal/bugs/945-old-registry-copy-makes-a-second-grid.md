# 945. After an old copy of the registry, returning nodes answer as a second grid (still open)

**How it showed.** A tester, on real processes, attacked [940](940-returning-disks-set-cut-off-backups-aside.md). The coordinator and one node
of 12 were started on old copies, the other 11 were given up and replaced, and a backup was acknowledged. When the 11 returned, they refused
the coordinator, and set nothing aside. Their gateways went on by their own map: `get` of that backup exited with 3, "there is no backup
named", in 14 of 15 tries. Where their terms were the higher ones, a further `put` was acknowledged and could not be read back, in 2 of 4 runs.
It was the same before 940. With an old disk alone, all 11 set their files aside, and one grid answers.

A tester had earlier found a like case, with three stale nodes in the place of the old disk
([926](926-forced-rebuild-and-forget-destroy-returning-disks.md)). There `verify` called backups broken whose fragments were all on nodes that
were up, and there too no disk sets anything aside.

Nothing was deleted in either case. Nobody went on to the `rebuild` that would follow, so what that keeps is not known.

**Cause.** This is inferred, and was not traced. A coordinator on the old copy begins the same generation as the one that followed that copy. So
the returning nodes never accept the map with the cut, and nine of them still confirm their own term.

**No fix was tried.** It was found too late for a change to the rules for generations to be tested. The README, the guide and 940 no longer promise
that files are set aside here, and the guide and `node forget` say to copy the disks first. That is a warning, and no fix.

**Tests.** `tools/known-issues/operations/old-registry-copy-makes-a-second-grid.py` and `old-registry-copy-makes-verify-condemn.py` beside it,
which are expected to fail. The `put` that cannot be read back has no test.

**Cost.** None, since nothing has changed.
