# 1044. A drive from before a compaction kept its last copies only until it was used

**The problem.** After more than three losses, a drive that left the grid long ago may have the ninth fragment of a block. If the block has been
compacted or split since, only that drive's own log says where. The guide said to copy such a drive first. In the simulator, with 13 nodes, the drive
became a peer again as soon as it was back, and its log was replaced by the leader's. That happened whether or not the loss had been noticed.

**Options.**

| Option | Outcome |
|---|---|
| Such a disk may not be a peer during a loss | It may be the twelfth, and nothing heals without writes. |
| The grid mends from the old places by itself | The best result. But a loss is found only after the term has begun, so the old log must be kept in any case. It could be built on top of this. |
| Keep the old files whenever a disk joins after an absence | Every long reboot would link all of a disk's files, and pin garbage in a full grid. |
| Keep them only if blocks may be lost | Chosen. |

A disk keeps a supernode's files in `rejoined/` if it has missed a whole term, and a loss is suspected or more than three slots are unproven. A rewrite
needs all 12 peers, so one that has missed less has missed none. The code is that of `set-aside/`. The node frees the folder once every leader has
ruled out a loss, and `recover.py` reads it unasked.

On real processes, with 12 backups, a compaction and then four losses, the grid could read none. `recover.py` got all 12 back, and none once
`rejoined/` had been deleted. A first try got none either way, since the old drive's stand-in had survived and so had the same slot.

The first version failed the disk if one of those files could not be read, as `set-aside/` does. Four random runs in 600 found that, each as a
needless file on a disk that no longer swept. Now a link that fails becomes a copy around the bad sectors, and any other error fails only that try to join.

**Cost.** A hard link and a sync for each container, and a copy of the log, before such a disk joins; that was not timed. Compaction frees none of
those containers while any block of the grid is lost.

**Left.** A disk with no room to copy its log joins without keeping anything, and says so: its supernode may need it to serve at all. And the grid does
not use these fragments by itself.

**Four disks that cannot append** ([882](882-a-bad-sector-at-the-end-of-a-file-fails-the-disk.md)) stay failed, which is now a stated limit. To give up the end
of a log is a rollback, and the rules for lookups allow for three of those. The scenario now shows that the backups can be read meanwhile, and that added nodes and `node forget` end it with no loss.
Added nodes alone do not: eight disks cannot end the term.
