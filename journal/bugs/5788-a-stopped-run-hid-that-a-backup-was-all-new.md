# 5788. A stopped run hid that a backup was all new

**Who found it.** A test of the morning check on real processes.

**How it showed.** Every file was overwritten, the night's run was stopped after 50 of 150 MiB, and the next ended it. That one was two thirds new, and
was not flagged.

**Cause.** A block counts as new when it is sent. Only an unfinished root passed that count on, and the first is written after 64 MiB.

**Fix.** A run lists the leaves that it sends in its cache, ten times a second. The next run of the series counts those as new that are in its tree
and that it does not send again. A run that stores a version deletes the list.

| Option | Why not, or why |
|---|---|
| Write an unfinished root sooner | Slow small backups would add three batches each to a grid that is already busy |
| Write one as the run is stopped | It misses a kill and an outage |
| Call new what the base lacks | A backup that has no base, or whose data has moved, would be all new |
| Keep a sum of bytes in the cache | Bytes that never arrived, or were collected, would count twice: three failures at 30% would raise the flag |
| **Keep the leaves' hashes in the cache** | It is exact, and costs the grid nothing. It takes 8 bytes a leaf, and 512 KiB at most. |

A client without a cache, or with `--read-all`, still misses up to 64 MiB of each failed run.

**Test.** `what_a_short_run_has_sent_before_it_failed_is_new_once` in `crates/gridvault/tests/grid/last_night.rs`.
