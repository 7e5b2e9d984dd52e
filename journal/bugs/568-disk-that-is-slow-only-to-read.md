# A disk that is slow only to read (still open)

*2027-01-05*

The failure detector times only commits ([099](../099-one-failure-detector.md)), so it was suspected that a disk with slow reads
could hold something up for good.

Mostly it does not. With reads of 0.3 s and of 30 s, at the leader and at another peer, backups and restores succeed, a dead node is
rebuilt, and an audited collection ends: `a_disk_that_is_slow_only_to_read_…` in `tools/sim/tests/ailments.rs`. Reads of fragments
are hedged, a leader whose disk does not answer sends readers to its peers, and nine disks are enough to attest. Reads that
fill the disk's threads delay its commits, which the detector does see.

Such a disk is still not named in the status, and its own scrub is slow. Nothing was changed.

## Attacked

That test writes too little to need checkpoints. With a short limit on the log and reads of 30 s at the leader, its checkpoints
cannot keep up, half of all backups time out, and it goes on leading:
`tools/sim/tests/known_issues/leader_that_is_slow_only_to_read.rs`. Reads of 3 s did no harm. Another peer with reads of 30 s failed one
backup, and was then replaced. With no spare node it can fail a backup at each failover.

The cure would be to time reads. That was not built: bad sectors make reads slow too, and replacing disks for that has done
harm ([700](700-bad-sectors-of-lost-blocks-keep-the-grid-moving.md)).
