# 1020. A grid never goes back in time

This ends [940](940-returning-disks-set-cut-off-backups-aside.md), [945](945-old-registry-copy-makes-a-second-grid.md),
[946](946-returning-disks-keep-chains-of-a-later-split.md) and [947](947-collection-stops-after-going-back-in-time.md),
and makes [569](569-all-drives-are-wiped.md) a stated limit.

**The problem.** Five scripts and four scenarios lost acknowledged backups, or hung, in the same way. Disks that an
operator had given up counted as votes, so one old copy and eleven `node forget` could end a term. The history then
forked, and each patch (cuts, setting files aside) bred a new case. A sixth script needed no flag at all: with all 12
disks put back from copies, the grid was `healthy`, denied a backup, and still did once nine originals were back.

**Options.**

| Option | Why not, or what it costs |
|---|---|
| Merge the two histories | Version numbers, locks and reference counts conflict. Not tried. |
| Always demand 9 answers | Four dead nodes would end a grid, which today goes on and heals. |
| **Demand 7 real answers** | Six disks of a supernode that are gone for good stop it. Chosen. |
| Keep the acknowledged positions in the map | Each backup would send a new map to every node. |
| **Keep them under a registry key of their own** | Two small writes a second while backups run. Chosen. |
| Have a root wait until the registry has its position | It would close the last second, and put the coordinator on the data path. |

**The cure.**

- A term ends, and a coordinator counts as bound, only with 7 of the term's own disks. Given-up disks do not count
  towards the 7 logs that must be read whole, either. `node forget` refuses a supernode's sixth disk, unless that has
  turned up in another node.
- A term replaces at most 5 peers, and at most 3 that were not given up. So those that it leaves out are no majority, even
  with three old copies. A fourth slow or cut-off peer waits for the next term.
- Leaders report their last acknowledged batch. No term ends short of it. A `rebuild` leaves that record alone.

**What the design on paper missed.** With the record in place, twelve old copies still denied the backup. No term could
end, but a lookup needs none: all twelve testified to the old term, and a poll believed them. So a gateway that finds more
than three peers remounted first asks the coordinator. If none answers, it believes the poll, since a restore after a
power cut must not need a coordinator. At first only the active one answered. On real processes with etcd, a site that was
started from copies then served old bytes in 3 of 4 runs, because all three stood by until the old lease had run out. So any
coordinator answers, from the registry, and one that has just started says "not yet" for up to 30 s, until that is up.

**The way out did not work at first.** On real processes with 16 supernodes, the 14 that had written nothing since the copies
went on with them. Once the originals were back, those 14 called *them* old copies, and neither set would do. The scenarios had
had one supernode. Now a term that follows more than three restarts is recorded only once the other such terms have been fenced,
for which it waits 10 s at most, and not while any has old copies. Waiting without a limit would let one dead supernode stop the
rest after every power cut. So nodes that start slowly can still slip through, and the guide has a way out for that: three nodes at
a time.

**Also refused.** `node forget` only warned of unconfirmed blocks, and exited 0, on which a script wipes the disks. They
now count as a possible loss. `gridvault gc` frees them unless a backup needs them, and `forget` then passes.

**Tests.** `terms/majorities.rs` and `terms/old_copies.rs` assert the refusal, and that every backup is there when the disks
return. The random runs still destroy 4 to 8 nodes. Where that takes six disks of a supernode, they assert that `forget` is
refused and no term ends, and then salvage all but five.

**What it costs.** A supernode that has lost six disks needs a new grid. So does one whose disks have all lost what they
had synced, as drives that lie about their caches can in a power cut; that used to lose the last backups silently. The
record lacks up to a heartbeat and half a second, and goes with the registry. Cuts and `set-aside` stay for that case.
