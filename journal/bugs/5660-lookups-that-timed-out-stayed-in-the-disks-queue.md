# 5660. Lookups that timed out stayed in the disk's queue

**Who found it.** A study of the night at full size, in the simulator.

**How it showed.** One leader's disk had up to 407 jobs waiting, and its commits waited behind them. The coordinator called the disk slow, and the next leader's
was flooded in its turn. 1,008 simulated disks bore 18.5 MB/s each, of 59.

**Cause.** A read's turn belonged to the task that waited for it, and not to the job. `locate` gives up after 0.7 s. That freed the turn for the next lookup, while
the job stayed in the disk's queue. So lookups entered that queue as fast as they arrived. Even without timeouts, 48 reads could be ahead of each commit.

**Fix.** The turn travels with the job, for every read in `peer/read_queue.rs`. A job that nobody waits for any more is dropped if it has not begun. A hard disk runs two lookups at once.

**Gain.** The study's form of this change took the simulated full size from 18.5 to 48.4 MB/s a disk, and no disk was called slow. Backups still stalled for 30 s.

**Test.** `lookups_whose_callers_have_given_up_hold_up_no_backup` offers a leader three times the lookups that its disk can do. Before, a backup beside them gave up after 30 s.
