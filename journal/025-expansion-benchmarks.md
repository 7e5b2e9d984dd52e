# Expansion, splits and rebalancing, measured

*2027-01-04*

`scripts/disturb --scenarios upheaval expansion balance full split`, on the [baseline](022-baseline-benchmarks.md)'s machine. Every
run at full size is here. "Second" is a tree that is d86aebe without 13 commits that landed meanwhile. It has handovers,
which d6e94bc lacks. da7c21c (a rewrite pays the budget twice) came later, and only `split` and `full` were run again, on 5794415.
A trial of the script on 61067e5, at 3% of the size and with a load average near 100, lost nothing, but stalled for 4.7 s in
`split` and 56 s in `upheaval`, and left the fullest of 64 nodes at 1.2 of the mean.

## 24 to 64 nodes, with three killed

No backup failed, all 192 unexpired ones were restored, and `inspect` was perfect, in all three runs. The budget is held
at 1 MiB/s until 200 supernodes are half-split. **The stall misses 3 s in two runs,** and we have not found out why.

| | Most half-split | At the kill | Backups | Longest stall | Settled after | Fullest / mean | Whole blocks |
|---|---|---|---|---|---|---|---|
| d6e94bc | 232 | 197 | 896 | 2.92 s | 48 s | 1.04 | 161,199 |
| Second | 221 | 210 | 1920 | **3.83 s** | 67 s | 1.04 | 161,334 |
| Second | 216 | 195 | 1984 | **7.85 s** | 66 s | 1.05 | 161,218 |

Idle, on the second tree, 24 nodes became 28 with the fullest at 1.02 of the mean and 0.95 of an even share moved; and 64
with 1.05 and 1.00 (targets 1.1 and 1.25). With the splits' local rewriting, the disks wrote 1.02 and 3.04 times that share.

## By a sixth

| | MB/s before, during, after | Ratio (0.8) | Seconds idle, busy | Pace (0.25) | Stall |
|---|---|---|---|---|---|
| d6e94bc | 5232, 3135, 5052 | **0.61** | 5.1, 12.1 | 0.42 | 2.13 s |
| Second | 5239, 4923, 5268 | 0.94 | 4.8, 8.9 | 0.56 | 0.36 s |

Between them we tried four variants with handovers, one run each, against the nights before only: as it is, 0.94; journal
segments of 4 to 16 MiB at random, 0.90; of 16 to 64 MiB and 4 new terms at a time, 0.87; the short segments and a fifth of
the budget while busy, 0.92. None was kept. Random lengths did cut the undisturbed stall from 0.42 s to 0.1 s, but only
because the nodes share a disk: on separate ones, twelve peers had better flush together. The 0.61 did not recur. Handovers
are the likely reason, which we have not shown.

## A split's delay

The longest stall while 16 nodes become 32, moves included (target: under 1 s; undisturbed 0.12 to 0.29 s):

| | Stall, s |
|---|---|
| d6e94bc | 1.23 |
| Handovers; and with short segments and a fifth of the budget | 1.30; 1.31 |
| Second: two splits at a time | 2.49, 1.04, 1.01, 0.60 |
| 5794415: a rewrite pays twice, and a node stays busy for 3 s | 0.47, 0.56, 0.62 |

With all 16 splitting at once, a new term took up to 1.3 s to open, while 12 peers copied the log for each child. Hence few
splits at a time, which is not enough: the rewrites and moves of 32 nodes then wrote 3 GB a night to the one disk, where the
backups wrote 0.36. da7c21c charges rewrites for what they do, and meets the target at this size.
**The copying grows with the supernode,** since writes wait until each child
has its own checkpoint. Ours are under 1 GB; at the default of 1 TiB, expect far more than a second. Children should link to it.

## 83% full

At first it could not even be filled so far: the room kept for a checkpoint came on top of the reserve, and writes ended at
82%. Now the two overlap (7809587). Then, at 83.2%, it did not settle within 150 s, in two runs of two. It stayed degraded,
with 74 slots moving and none completing. As we read the code, the splits' rewrites tip disks into being full; these get
stand-ins, which are not filled for `--rebuild-after`; and the balancer leaves such supernodes alone.

Filling those stand-ins at once (9b0dd83) was worse, and was taken back: full disks shed all their slots onto the new ones,
which filled in turn, up to 138% of their capacity, with a new term every few tenths of a second.

So now a full owner gets no stand-in while the grid is rebalancing and more than three of its supernode's owners are over
75% full: the balancer is left to finish, and writes may be refused as full meanwhile. With that, a grid at 83.2% made its
16 splits and settled in 12.4 s, with the fullest node at 1.03 of the mean, all backups restored and a perfect census. That is
one run, with `--scale 0.5` on a busy machine; at full size on the quiet one, 5794415 took 13.5 s and was as good.
A draft without the first condition did the same in 14.6 s, but failed the
test that one full disk is relieved by new nodes. The fix has no test of its own in the simulator yet.
