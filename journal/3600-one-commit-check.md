# 3600. One check for commits and hits

**Problem.** The evidence of R10 had grown by one route for each cost that was found
([1060](bugs/1060-a-backup-is-checked-as-it-commits.md), [1241](1241-a-commit-seldom-waits-for-a-roll-call.md),
[1861](1861-deltas-during-a-fault-and-the-memory-of-keys.md)). A gateway had five: a few leaves, a small tree, a roll call
of its own, the grid's roll call, and a walk. Three loops walked trees, and a fourth reader looked at a small tree's top.
Each had its own idea of which children count. Withholding hits had the longest, which raised doubts through a sorted list of
deltas.

**Decision.** `Gateway::doubts` takes a roll, walks if that leaves some supernode unproven, and asks the leaders about the
blocks there. It returns the tops that are in doubt.

- A tree's size chooses only the roll's scope: none, its own disks, or the grid. No roll proves nothing, so a small tree
  takes the same last two steps as a large one during a fault.
- There is one `Walk`. What was read to choose the scope stays in it, and is not read again.
- Each block that the walk meets bears the top that depends on it, so no doubt has to be raised afterwards. A commit puts
  one label on all its tops, and so reads a subtree that they share once. The walk leaves a top that is in doubt, which
  bounds the doubts in memory.

What differs between a commit and a query is in `Purpose`: how fresh the roll is, whether a doubt is waited for, how far the
walk may go, and whether lists count.

| Option | Why not |
|---|---|
| A small tree takes a roll call of its own supernodes, and never asks leaders first | Disks ration their reads for roll calls ([1860](1860-rationing-every-roll-call.md)), so a crowd of small backups would wait up to 0.5 s each. Weighed on paper. |
| A roll call of its own that fails goes straight to the walk | It asks once, and does not wait out a failover as the grid's does. Every new term would have trees walked. |
| Return all doubted blocks, and let the commit retry | A supernode that is down has millions under one tree. |
| Keep each child's parents, to raise doubts | That is unbounded for a commit, which does not need it. |

**What it costs.** During a fault, a query reads a delta once for each hit that has it, where it read it once. `Check` on up
to 12 trees that are single leaves now asks their leaders, as their commits do, where it took a roll call.

**Counts.** [3601](3601-a-backup-is-a-line-of-stages.md) compares 48 backups with 9d180e52 on 12 nodes. Each of the 24 of up
to 1.5 MB made as many calls to supernodes as before.

**The API.** `BlockApi` had three queries, two reads and three commits, which 13 implementations forwarded or faked. It has one
of each, and gRPC is unchanged. `Commit` takes the right to store, so a request without blocks still goes as `WriteRoot`. Some
of the tests' wrappers had turned probes or announcements into plain queries, and now pass them on.

**Left open.** A bundle is still coded by its leader or, if that is behind, by its gateway. Choosing one place takes times from
a quiet machine.
