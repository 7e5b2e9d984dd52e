# 710. Disks dropped their logs on the word of stale ones

A hole in [580](580-read-errors-make-all-disks-drop-their-logs.md), found by attacking it.

**How it showed.** Nine nodes were away, three at a time, and their stand-ins were still in the map when the next backup was
made. Then the owners failed to read their logs for a while. Eleven dropped them, and that backup's root was left on one disk.

**Cause.** The rule of 7 counted any disk in the map that had some log of the chain. A previous owner's log ends where it
left, and an owner that has yet to join the term may have an old log, or part of one.

**Fix.** Only owners count, and only if their checkpoint or their log has the last batch of the log to be dropped (R3).

**Test.** `r3_a_disk_that_fails_to_read_its_log_does_not_count_on_stale_logs`, in `tools/sim/tests/disks.rs`.

**Cost.** One more request to each owner, after a failed read. A rotten log stays until 7 other owners have caught up. No
message or format changes.
