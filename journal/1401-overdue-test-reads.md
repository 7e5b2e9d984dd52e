# 1401. An overdue test read counts before it ends

`a_disk_that_is_slow_only_to_read_stops_no_backup_restore_repair_or_collection` failed with reads of 30 s at peer 0.

**Cause.** A test read counted only once it had ended, or as a hang if no other read had reached the device meanwhile.
A disk that served a rare read, and took 13 minutes over its test read, met neither condition. Once its writes were
quick it passed for well, and got its slot back at 526 s, before the rebuild that was due at about 620 s. It was
replaced again at 780 s, and the wait for `rebuild_after` began anew. The gap is old; a change of schedule exposed it.

**Change.** After 2 minutes, a test read that is under way is reported by its service time so far, which is a lower
bound. Queues and bad sectors excuse it as they do a finished one. The simulator test is unchanged.

**Left open.** Within those 2 minutes such a disk can still pass for well. The limit is long so that other schedules
stay as they are. `SLOW_READS_LAST` would be the natural one, and needs a run of all simulator tests.
