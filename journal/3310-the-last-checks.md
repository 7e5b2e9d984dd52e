# 3310. The last checks of the fixes since 0.2.0

All ran on one machine of 32 cores, several at once.

| Check | Commit | Result |
|---|---|---|
| Outside check, seed 270110, load average 91 | bed27b41 | 71 of 72 promises kept, and `abandon-notice` not exercised |
| Two sites, seed 270111, 400 s | bed27b41 | **`diff` broken** ([3309](3309-diff-listed-the-links-that-a-file-had-left.md)); all else kept |
| The 115 reproductions of bugs in 0.2.0 | c2861fe2 | 111 gone, two of them with a flag added to their set-up |
| Grids and second sites of 0.2.0 and 6c208399, and their clients | 8c6bd9b8 | They open whole, and the clients still work |
| Fault test, 30 minutes, `--busy`, seed 1923 | bed27b41 | Passed, with 239 faults |
| The same, seed 270109 | bed27b41 | **Failed** at a load average of 170. The grid was not healthy in time after a swap of disks, and the last readers ran out of time before 43 of 6,555 roots. None of their reads was answered as lost. |
| `scripts/check/nightly`, but for its last two steps | 6c208399 | **Failed:** one seed of 5,000, and one mutation of 110 was not caught. No fuzz finding. |

The nightly's output was not kept, so neither that seed nor that mutation is known. Neither is known to be mended.

**The four reproductions that remain.** Three are known issues: the sealed version without its list, the failed backup that fills its quota, and the drive that left before a
compaction. The fourth fills twelve nodes of 96 MiB and two of 576, and expects `NearlyFull`. It showed in one of two runs, and in one run of 6c208399. Such small disks refuse
backups at about 80%, which is where the alert begins. That has not been traced further.

**Not run on the last commits:** the nightly, the mutations, `scripts/check/known-issues` as a whole, the package, and the README's commands in a fresh clone.
