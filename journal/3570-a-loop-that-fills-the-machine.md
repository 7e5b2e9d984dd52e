# 3570. A test loop that fills the machine

**The problem.** A cold `.ci/run` took 1,023 s on 32 cores at 9d180e52, and nobody knew where the time went. The aim was half of that, with every test,
seed, limit and workload as it was.

**How it was measured.** The machine was shared, with a load of 40 to 90, so the figures are CPU seconds, and two variants always ran side by side unless said otherwise.
A wrapper timed each test. It was a subreaper, so that a grid's daemons counted too. Another timed each call of `rustc`.

| At 9d180e52 | CPU seconds | |
|---|---|---|
| The build | 4,180 | 202 s, and 18 GB |
| 498 tests on real processes | 5,480 | 5,430 s if run in turn, so 680 s at eight at a time |
| 1,000 seeds | about 6,400 | From a sample of twelve |
| 851 scenarios | 1,890 | A third is the overload tests |
| All other tests | 300 | |

So a test on real processes keeps one core busy, and was given four. That was the critical path. Behind it lay the sum: 18,000 CPU seconds are 570 s on 32 cores,
however well they are packed. Both had to shrink.

## What changed

| Change | What it gave by itself |
|---|---|
| Three tests on real processes for four cores, the longest first | No core is idle during the tests. |
| Installs, linters and clippy run beside the build | 35 s of linters and the installs leave the critical path. Clippy (440 CPU s) takes the cores that the build leaves idle. |
| The simulator has two test programs, not 36 | Not timed alone. With the next three rows, the build fell from 4,180 CPU s to 3,200, although it optimises more. |
| No debug information in CI, and no examples, which clippy still checks | The examples took over 100 CPU s. |
| Macros and build scripts are not optimised | The macros fell from 226 CPU s to 19, and all dependencies from 960 to 500. `package."*"` overrides `build-override`, so `ci` inherits from `release`. |
| `run_large` is not generic | An async body is compiled in each crate that polls it. The simulator's command fell from 82 CPU s to under 10, and the scenarios from 189 to 116. |
| mimalloc in the simulator | Six seeds: 47.7 CPU s to 41.3 |
| `opt-level = 2` for what the simulator runs | 41.3 to 35.2; 11% and 16% in two other samples |
| No debug assertions in five crates that have none of their own | Eight seeds: 29.6 to 25.6, measured with the flag off in the libraries too, where CI keeps it. Overflow checks stay. |
| Prometheus is asked over HTTP | `promtool` was started for each look, and took a sixth of a sample of ten tests' CPU. |

Each build of the simulator printed the same `trace` hash for the same seeds, so a run is still the same run.

`ci` is a profile of its own because a build that is used once wants the opposite of one that is repeated: `dev` keeps its optimised macros and its quick rebuilds.
`release` keeps its link-time optimisation, since `cargo install` and the benchmarks use it. `everyday` drops it; its build was not timed.

## The result: 664 s, which misses the aim

One cold run had the machine to itself, with some 120 more tests than 9d180e52. It took 664 s and 18,200 CPU s, and its build 1.8 GB. Two runs beside other builds took
812 s and, with the hang below, 1,382 s.

| Phase | Seconds | CPU seconds | |
|---|---|---|---|
| The build, with clippy and the linters | 202 | 4,010 | No quicker than before, and 38% of the cores idle |
| The tests | 462 | about 14,000 | No core is idle. The seeds took 5,500 in another run, where samples on a few cores had promised 4,000. |

**Two wrong guesses.** Less CPU did not shorten the build, since it is a chain: `node`, then `sim`, then `terms`, each longer at level 2. The tests on real
processes could have begun 50 s before `terms` was linked. And tests cost more on a full machine: those on grids took 8,730 s in sum, against 5,430 at eight at a time.

**Not yet tried.** Start the real processes while the simulator still builds, which needs them to do without cargo's lock. Share the overload tests' calm runs
again (some 200 CPU s). Neither reaches 511 s alone: the sum must fall by a further eighth, even if no core is ever idle.

**More tests at a time found a race.** While one test had its grid down, another's took its ports, and a sync waited for the old ones. Each test now holds the
last port of its grid's run of 64. A grid that uses all 64 is not protected. In the same run one seed of the thousand went on alone for two minutes; it passed, and was not identified.

## What lost

| Option | Numbers | Why not |
|---|---|---|
| Sharing grids among tests | Starting a grid of twelve takes 0.4 s and 0.7 CPU s, and the median test 4.4 CPU s. | At most 3% of the sum, and tests would see one another's roots. This was the first guess, and it was wrong. |
| Nodes' disks in memory for tests without faults | Fifty short tests, one run after the other: 190 CPU s on disk, 95 with all their files in memory. | The tests that cost most inject faults, and must keep a real disk's timing. A cautious filter left about 85 tests, or some 5 s of the run. |
| Polling less often in `wait_until` | A `status` costs 35 ms of CPU, and is asked every 20 ms. | It would shift the moment at which a fault test strikes. |
| One codegen unit for the simulated crates | Seeds: 19.9 CPU s to 16.5, and a build with less CPU | The node alone then compiles for 255 s on one core, and all waits for it. |
| `lto = "off"` | Seeds: 21.8 against 19.9 | It saves less in the build than the seeds lose. |
| `opt-level = "s"` | Seeds: 27.7 against 21.9 | Slower than level 1. |
| Huge pages and a larger cache in glibc's allocator | 39.5 against 38.8 | No gain. |
| Quicker checkers | The oracle takes 7 to 13% of a seed, and nothing else of the simulator's own 5%. | The profile is flat: a seed is mostly tasks, messages and cache misses. |

**`nice` does less than it seems to.** Where the kernel groups processes by session, a priority counts only within one session. Each daemon of a local grid
has its own. So `nice` lets a test's commands go before the simulator, but shields a run from nothing that another shell starts.

## The nightly check

It now keeps each check's output, and a report that is begun before the first seed runs.

**The surviving mutation** was `r23-deletions-take-own-versions`. Tombstones had come to guard its test's case too. It was first pointed at the random runs of a mirror,
which had caught it at 9d180e52. Some changes of messages later they no longer did. A scenario now tells the case: a copy is deleted, and a sync back must not delete its original.

**Scenarios with other seeds.** With one shift 4 of some 850 scenarios failed, the overload tests and random runs left out. With another, which was stopped after 800, 5 did.

| Scenario | How it failed |
|---|---|
| `r10_in_a_large_grid_a_backup_with_few_homes…` | With every shift: its two supernodes share too many peers to leave four victims. |
| `r22_a_sibling_is_whole…` | The supernode that it abandons does not exist. |
| `a_restore_succeeds_as_soon_as_slow_read_errors_have_passed` | The restore succeeded, but by another path than the one it is about. |
| `r10_a_fault_in_one_supernode_costs_a_backup_only_the_deltas…` | No stream kept a delta. Not traced. |
| `r6_a_bad_sector_on_a_fifth_disk…` | The sector cost two backups, where one is expected. Not traced. |
| `p1_a_crowd_that_is_spread_thinly…` | A gateway sent a read on. Not traced. |
| `a_block_that_is_killed_while_it_is_being_rewritten…` | It did not reach its race. |
| `r20_new_nodes_make_a_full_grid_writable…` | The grid stayed full. Not traced, and it may be a fault of the grid. |

None was changed. A check that fails on most nights would hide the others, so the report names these, and they do not fail the night.
