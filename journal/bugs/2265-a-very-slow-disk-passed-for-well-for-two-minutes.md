# 2265. A very slow disk passed for well for two minutes

**Left open by** [1401](../1401-overdue-test-reads.md): a test read that was under way counted only after two minutes, a limit that had been chosen to leave the simulator's schedules alone.

**Fix.** It counts after the 10 s that any slow read must last, and the constant is gone. Queues and bad sectors excuse it as before. So a disk that is slow and
keeps failing some reads is still replaced only if its commits suffer, as [1083](1083-a-disk-that-is-slow-to-read.md) decided. One that fails all is replaced ([2255](2255-a-drive-that-answered-no-read-stayed-in-the-margin.md)).

**Test.** `an_overdue_test_read_is_slow_unless_other_reads_explain_it`, with the shorter time.
