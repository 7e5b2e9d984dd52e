# 5203. `--replace` told a later backup by its date

**Found by** a test on real processes: two backups of a key overlapped, and the nodes' clocks were an hour off during the later one.

**How it showed.** The slow backup ended last, and deleted the other, whose data was newer.

**The cause.** It spared only versions whose start was dated within its own run.

**The fix.** It asks for its key's newest number as it begins, and replaces nothing above that. That is one more lookup. A
backup that began earlier and ended meanwhile now stays until the next night. Only the dates spare one that came while that lookup waited out an outage.
To wait for the answer before opening the source was tried first: a file that shrank during an outage then passed for a small one.

**Test.** `a_slow_backup_replaces_none_that_began_after_it_whatever_the_clocks_said` in `grid/clocks.rs`.
