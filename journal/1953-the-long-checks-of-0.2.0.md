# 1953. The long checks of 0.2.0

| Check | On | Result |
|---|---|---|
| All mutations | The product of 259f3494 | 94 of 94 caught, in 62 minutes in two copies and 4 CPU hours |
| Six fuzz targets for the new parsers, 45 s each | The same | No finding. The other 17 targets were not run. |
| Seeds from 41080000, stopped before 4,000 | The same | One failed ([1950](1950-a-round-ended-before-a-first-batch.md)) |
| 1,500 seeds from 42080000 | 9a257b19 | None failed; 5 CPU s each |
| `scripts/test --quick` on 8 cores, already built | aaa7b498 | 111, 122 and 151 s. Its slowest scenarios have since been left to the full run. |
| One file of a backup of 2 million, 24 times | aaa7b498 | 0.63 s for the first, right after the backup; then 0.04 to 0.11 s. 24 MB. |

Writing a fuzz target for `restore`'s patterns showed that 100 nested braces panicked. Tuning glibc's allocator did not speed the simulator up.

A job's lock is on its file, so a second run from cron can start once that has been replaced. A lock file needs a writable folder that every way of starting
the job agrees on, and any user could hold an abstract socket. So the limit is stated.
