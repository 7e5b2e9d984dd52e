# 5841. A disk that takes over a slot is called slow

**Open.**

**Who found it.** CI at 164eb372: in `backups_go_on_while_a_crowded_home_splits_again_and_again_on_slow_disks`, the grid had not settled after 300 s.

**How it showed.** All 13 disks write 100 KiB/s. The one that took over a slot was called slow at 47, 99 and 210 s. It stayed out longer each time, and splits waited for it.
Six other shifts of the seed had one or two such verdicts, and settled.

**The cause, as inferred from the log and the code.** The detector counts a disk's work in syncs and whole MiB. The new owner alone fetches checkpoints, of about 430 kB. That takes such a disk seconds, and counts as
next to no work. So the disk seems stalled, or its commits seem to take 160 ms a sync.

**No fix was tried.** The scenario passes at 74c97816 only because other changes redrew it: it now has the first verdict alone. A cure would have to weigh bytes by what they cost that disk.

**The test** is `none_of_those_disks_is_called_slow`, which is expected to fail.
