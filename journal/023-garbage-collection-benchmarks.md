# Garbage collection and compaction, measured

*2027-01-04*

`scripts/disturb --scenarios collection space --repeats 1`, on the [baseline](022-baseline-benchmarks.md)'s machine. Each row is
one run. "Second" is a tree that is d86aebe without 13 commits that landed meanwhile.

| | MB/s without | With | Ratio (target 0.9) | Freed / expired | Rounds in 30 s |
|---|---|---|---|---|---|
| d6e94bc, 15 s of running in | 6166 | 5389 | **0.874** | **0.91** | 7 |
| Second, 35 s of running in | 5650 | 5338 | 0.945 | 0.98 | 7 |
| 5794415, the same | 5258 | 5041 | 0.959 | 1.08 | 7 |

Two things changed between the first two, so one run cannot say how much each gave.

- **The system.** A container was rewritten once a quarter of it was garbage, which copies three bytes for each that it
  frees. While backups come in it now takes a half, which copies one (73b6f8a). The rest waits for the day. A smaller
  budget would have saved the rate too, but by not keeping up, so we did not try it.
- **The benchmark** began to measure too early. We expected an epoch a second, but a gateway's hold lingers for 4 s, so a
  block dies some 21 s after it expires. It now runs in for 35 s, and compaction is at work in all of the window. The grid
  without rounds is measured from its third night, where it had also run in for 15 s.

Freed / expired compares how fast the disks grow with rounds and without. The script takes 0.95 for keeping up. Since
da7c21c a rewrite pays the budget twice; the last row shows that it still keeps up.

**Space** (second tree, beside another scenario). After 60 nights of which 7 are kept, and one `gc` of 10.5 s, the grid
held 87,239 blocks and its roots reached 87,239. The files took 1.40 times the 2716 MB of live compressed bytes (target
1.42), and all 448 backups were restored. After retiring everything and one `gc` it held no block, in 3.8 MB. Fixed costs
show on a small grid: with 134 MB live, 61067e5 took 1.52 times that.
