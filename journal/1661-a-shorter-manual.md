# 1661. A shorter manual

**Problem.** After the diary had gone, the manual still had 63,600 words. The aim was about 35,000.

| What was left | What became of it |
|---|---|
| Corner cases of the rules, and the client's heuristics | [1662](1662-corner-cases-of-the-rules.md) |
| The simulator's themes, the fault test's rules, and a test for each promise | Moved unchanged, to a README beside each tool. That shortens the manual, and not the project. |
| Lists that the code has too: invariants, fuzz targets, each rule's test files, S3's refusals, scripts' options | Deleted |
| Users' limits, formats and upgrade steps | Kept. The guides lost a tenth to a third, by saying the same in fewer words. |

Cutting every page by the same share was the first plan. The guides turned out to be almost all limits, which a user cannot find anywhere else.

## Figures that left `performance.md`

Overload, at 5f8f9fc7 on 20 machines of one core:

| Disks | Load | MB/s | Lookups: slowest 1%, s | Slowest small backup, s |
|---|---|--:|--:|--:|
| Fast | 0.5 | 186 | 0.05 | 0.3 |
| | 1 | 363 | 0.12 | 0.9 |
| | 4 | 587 | 0.46 | 5.2 |
| | 5.5 and 7, with the nodes' cores saturated | 667 | 1.43 | 9.2 |
| 100 IOPS | 0.5 | 70 | 0.05 | 1.0 |
| | 1 | 132 | 0.07 | 1.3 |
| | 4 | 286 | 0.22 | 7.4 |

The seconds that one node's fault added to the slowest small backup, and to the whole load, at 2dfb3fc0. The target is
3 s, and three runs of 22 missed it. No backup failed.

| Disks | Fault | Load 0.5 | Load 1 | Load 4 |
|---|---|--:|--:|--:|
| Fast | None: the times themselves | 0.4; 10.7 | 0.8; 11.0 | 5.7; 29.3 |
| | Killed | 0.2; 0 | 0.1; 0.2 | 0; 0 |
| | Frozen | **5.0; 3.1** | 0.9; 0.3 | 0.3; 0.5 |
| | Cut off | 1.3; 0 | 0.9; 0 | 1.5; 0.8 |
| 100 IOPS | None: the times themselves | 1.3; 12.8 | 1.9; 13.9 | 8.2; 27.9 |
| | Killed | 1.7; 0.3 | 1.8; 0 | 1.0; 0 |
| | Frozen | **3.4**; 1.5 | 2.9; 0 | 1.1; 2.1 |
| | Cut off | 2.1; 0 | 2.2; 0 | 3.0; **4.4** |

Placement, at 4a7ba54:

| Trace | Space of `grouped`, against `exact` | Calls: `exact` | `grouped` |
|---|--:|--:|--:|
| 18 cloned disk images, 12 nights, in turn | 1.08 | 274 | 264 |
| The same, all at once | 1.04 | 336 | 299 |
| Their file systems, in turn | 1.06 | 388 | 356 |
| The same, all at once | 1.10 | 441 | 395 |
| PostgreSQL's folder, 30 nights, rows change at random | 1.00 | 2,829 | 347 |
| Its dump | 1.00 | 3,459 | 403 |
| The folder, when the newest rows change most | 1.00 | 992 | 252 |
| Its dump | 1.00 | 1,002 | 238 |

Each grid has a salt of its own, which moves the clones' space by up to 0.03. On 240 processes with 512 supernodes,
`grouped` makes 280 to 430 calls a GB of those databases.

```sh
scripts/bench/traces make uniform TRACES --seed 90211     # skewed: 90212; clones: 90214, with --nights 12
scripts/bench/traces replay TRACES/* --nodes 24 --supernodes 32     # --at-once, --dated-keys, --placement exact
```
